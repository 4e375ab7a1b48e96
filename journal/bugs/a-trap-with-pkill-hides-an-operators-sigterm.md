# A trap with `pkill` hid an operator's SIGTERM

**Found by** an independent test of the fixes to tasks.

**How it showed.** A terminated wrapper passed the signal on by `pkill -P $$`. The writer's part was published as whole.

**Cause.** A death was traced back only through senders that had had a signal themselves. `pkill` is a new child, which no look sees.

**Fix.** It is traced through the ancestors of the sender and of the target too.

**Test.** [One rule](../stopped-helpers.md) has since replaced this fix. Its tests are `workspace.TestOrphansAreWaitedForAndJudged`, `TestWhatAKilledWriterLeavesNeverPassesForWhole` and `TestAScriptThatStopsDaemons`.

**Cost.** None.
