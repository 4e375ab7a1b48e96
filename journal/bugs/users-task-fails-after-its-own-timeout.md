# A user's task failed after its own `timeout`

**Found by** an independent test of the fixes to tasks.

**How it showed.** `timeout 2 wrapper || fallback` failed the task, if the wrapper's tool took 0.4 s to stop.

**Cause.** [An earlier fix](users-task-misses-a-sigterm-from-outside.md) doubted every writer that one look had seen without its parent.

**Fix.** Only one that was detached from the start is doubted. The open files of others are still unfinished.

**Test.** [One rule](../stopped-helpers.md) has since replaced this fix. Its tests are `workspace.TestOrphansAreWaitedForAndJudged`, `TestWhatAKilledWriterLeavesNeverPassesForWhole` and `TestAScriptThatStopsDaemons`.

**Cost.** In a user's task, another's SIGTERM to such a writer is taken for the task's own.
