# A reload from outside failed root's task

**Found by** an independent test of the fixes to tasks.

**How it showed.** A helper outlived an operator's SIGHUP. The command stopped it 5 s later, and the task failed.

**Cause.** [An earlier fix](an-exit-trap-hides-an-operators-sigterm.md) remembered every signal from outside for as long as its target lived.

**Fix.** Only SIGTERM and SIGINT are. Others are forgotten after 3 s, unless they have been passed on.

**Test.** [One rule](../stopped-helpers.md) has since replaced this fix. Its tests are `workspace.TestOrphansAreWaitedForAndJudged`, `TestWhatAKilledWriterLeavesNeverPassesForWhole` and `TestAScriptThatStopsDaemons`.

**Cost.** The task's own signal hides a SIGHUP of which a writer has been dying for longer.
