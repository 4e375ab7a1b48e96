# A worker that was terminated long after the command passed for a stopped helper

**Found by** an independent test of the fixes to tasks.

**How it showed.** A worker with a `trap` appended to its output step by step, and got SIGTERM from outside 11 seconds after the command's end. The task exited 0 with half of the output.

**Cause.** [Any handler for SIGTERM excused that end](task-fails-for-a-helper-that-it-stopped.md), however late it came.

**Fix.** It is excused only within 3 seconds of the command's end. Refusing those that start children after that end was rejected, since a helper's cleanup does so too.

**Test.** [One rule](../stopped-helpers.md) has since replaced this fix. Its tests are `workspace.TestOrphansAreWaitedForAndJudged`, `TestWhatAKilledWriterLeavesNeverPassesForWhole` and `TestAScriptThatStopsDaemons`.

**Cost.** A slower helper fails the task unless the script waits for it. A SIGTERM from outside within those seconds is still taken for the command's, since a parent is not told who sent it.
