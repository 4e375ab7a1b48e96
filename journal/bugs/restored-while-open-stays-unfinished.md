# A file that was restored while it was open stayed unfinished

**Found by** an independent review of open files.

**How it showed.** A job's output was removed and restored. The rest of it went to the trash, and the file in the tree was never finished.

**Cause.** A restored file has a new id, and nothing led there from the old one.

**Fix.** A restore records where its item went. Servers send the writer's saves on.

**Cost.** See [homes.md](../homes.md).

**Test.** `mount.TestStoriesThatHaveBrokenAPromise`, and the scenario of this name.
