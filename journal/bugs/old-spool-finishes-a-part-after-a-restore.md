# An old spool finished a part after a restore

**Found by** an independent test of upgrades and backups.

**How it showed.** A mount of 2b84dc28 died with a finish noted in its spool. The tree was restored from a backup that had only the start of that file. A new mount on the spool sent the finish, and the part passed for whole.

**Cause.** The old note does not say when its writer's last edits were saved, so nothing showed that they had been undone.

**Fix.** The version of the file that it saw last stands in for that.

**Cost.** If only a later look was undone, the file stays unfinished too.

**Test.** `mount.TestAFinishThatAnOlderMountNotedLeavesAnUndoneFileUnfinished`.
