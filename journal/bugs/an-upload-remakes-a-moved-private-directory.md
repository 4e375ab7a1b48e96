# An upload made a moved private directory again, open to all

**Found by** an independent test of owners and modes.

**How it showed.** A directory of mode 0700 was moved during a multipart upload into it. The completion made it again with 0755, and any user of a mount read the file.
So did a long PUT, a put with `Parents` in Go, and a transaction in Python.

**Cause.** Such a write keeps only its path, and makes missing parents with the usual mode.

**Fix.** Package `sdk/privacy` finds a path's *keeper*: the deepest directory that shuts out somebody whom those above it let in. A write notes that when it begins, and is refused if it has left its place.
A directory that only inherits from a private one is no keeper, so S3 may still prune it during an upload.

**Rejected.** To make the directory again as it was: another writer may have made an open one there first. To follow the move: S3 would report a key that does not exist.
The committer cannot do it alone, since it does not know when a write began.

**Test.** `s3api.TestAnUploadDoesNotOpenAPrivateDirectoryThatHasMoved`, `clustertest.TestAPutDoesNotMakeAMovedPrivateDirectoryAgain`, and `test_a_transaction_does_not_make_a_moved_private_directory_again` in Python.

**Cost.** One read before a large put with `Parents`, and one for each directory into which a Python transaction writes. A write that begins after the move makes a new directory, as `mkdir -p` would.
