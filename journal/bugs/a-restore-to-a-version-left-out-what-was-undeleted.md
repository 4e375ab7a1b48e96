# A restore to a version left out what had been undeleted before

**Found by** an independent test of the core.

**How it showed.** A file was removed, restored, and removed again with its run. `trash restore --from` an earlier version brought back all but that file, and exited 0.

**Cause.** A restore is a put and a new birth, so the item counted as made after the version.

**Fix.** The event of a restore names its item, and the trace follows that as a move from where the item went. The puts of files are traced too, since a restored file no longer knows its first birth.
A server takes the item from the commit's rows: those of `Externals`, and for a tiny file, which has none there, that of `Restores`.

**Test.** `TestARestoreToAVersionFollowsTransactionsAndUndeletes`.

**Cost.** The client keeps a little for each put and removal beneath the path since the version.
