# An audit passed over the bytes of a deleted row

**Found by** a reading of [the mend for tiny files in the catalog](a-tiny-file-stayed-in-the-catalog.md).

**How it showed.** An earlier release had restored a tiny file, and had collected its row. After the file's erasure `gc --audit` passed, while an older pack of the catalog still had the bytes.

**Cause.** The audit knew of such bytes only if a collection of this release had deleted the row, and had also ended well. It took the lack of a record for safety.

**Fix.** A schedule whose `bytes_until` is 0 now means that nobody knows, and the next collection sets that to its own version. An earlier release leaves 0, and a collection stores 0 before it deletes such a row.

**Cost.** After an upgrade, the audit of a tree that has ever discarded anything fails until the catalog has been rewritten, and the history has passed. At first nothing hurried that, so [the audit of a quiet tree kept failing](an-audit-of-a-quiet-tree-never-passed.md).

**Test.** `gc.TestAnAuditNamesTheCatalogIfAnEarlierReleasePutBytesThere`.
