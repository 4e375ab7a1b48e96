# A sweep that was under way took commits that a backup needed

**How it showed.** A backup began during a collection. A name that had no tree of its own yet was then released, and the collection deleted its commits. The backup, which reads the version at which it began, could not open that name.

**Cause.** A backup's lease stops a collection's commits. The sweep makes none, and judges by a new snapshot, in which it did not look for that lease, or for `gc --pause`.

**Fix.** The sweep ends if collection is off in its snapshot. So what it deletes was dead before the backup began.

**Test.** `gc.TestASweepUnderWayLeavesABackupTheCommitsOfAReleasedName`.

**Cost.** Nothing.
