# The part of a writer that was killed at once passed for whole

**Found by** an independent test of the fixes to tasks.

**How it showed.** An orphan wrote a part, and met SIGKILL before it had lived 0.1 s. The task exited 0.

**Cause.** A process counted as a writer only if one of the supervisor's looks had found a file open.

**Fix.** `wait4` tells how much a dead process has written to any disk. One that has written counts, whether or not a look has seen that.

**Test.** [One rule](../stopped-helpers.md) has since replaced this fix. Its tests are `workspace.TestOrphansAreWaitedForAndJudged`, `TestWhatAKilledWriterLeavesNeverPassesForWhole` and `TestAScriptThatStopsDaemons`.

**Cost.** A user's task also fails if it sends SIGKILL to an orphan whose log is outside the tree, and runs on. Linux counts no writes to a spool on tmpfs.
