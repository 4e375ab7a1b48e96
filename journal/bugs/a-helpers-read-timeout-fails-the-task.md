# A helper's `read -t` failed the task

**Found by** an independent test of the fixes to tasks.

**How it showed.** A process substitution ended when bash's `read -t` timed out.

**Cause.** That exits 142, which [an earlier fix](an-orphan-ended-by-sigalrm-passes-for-whole.md) took for a child's SIGALRM.

**Fix.** That code counts so only for a process that has written, or has a file of the task open.

**Test.** [One rule](../stopped-helpers.md) has since replaced this fix. Its tests are `workspace.TestOrphansAreWaitedForAndJudged`, `TestWhatAKilledWriterLeavesNeverPassesForWhole` and `TestAScriptThatStopsDaemons`.

**Cost.** A writer that ends by `read -t` still fails the task.
