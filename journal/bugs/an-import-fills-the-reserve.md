# An import went on in a full bucket, and used up its reserve

**How it showed.** 53,248 files were added after "the bucket is full". Deletes then freed nothing.

**Cause.** The committer let any request through that also changed the catalog, and each piece of an import does.

**Fix.** It judges the operations, whatever else comes with them. An import waits for room before it stores a piece's packs.

**Test.** `server.TestAnImportDoesNotUseUpTheReserveOfAFullBucket`.

**Cost.** Nothing that we know of.
