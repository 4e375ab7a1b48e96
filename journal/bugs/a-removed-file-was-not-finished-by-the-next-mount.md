# A removed file was not finished by the next mount

**Found by** the [long random stories](../every-short-story.md). The independent check had seen its like once.

**How it showed.** A mount died just after the last close of a removed file. All the bytes were in the trash, and stayed unfinished.

**Cause.** The spool noted a release only for a file in the tree.

**Fix.** It notes that of a file in the trash too. The note has no edits, so if the home is lost by then, what it makes stays unfinished.

**Test.** "killed after the close of a removed file" in `mount.TestStoriesThatHaveBrokenAPromise`.
