# A deep tree counted as damaged, and was not backed up

**How it showed.** A project's token nested 72,000 directories. `fsck` called the tree corrupt, and every backup failed.

**Cause.** The walk was a recursion, and reported its limit on depth as damage.

**Fix.** A directory that lies 1,024 levels down goes on a backlog, and is checked later from an empty stack. There is no limit.

**Test.** `fsck.TestAWalkGoesDeeperThanAnyPathCanReach`, `cli.TestOneWritersDeepDirectoryDoesNotStopAllBackups` and `backup.TestNoWriterCanStopBackups`.
The first replaces a test that expected the limit.

**Cost.** A check notes no progress for `--resume` while it has a backlog.
