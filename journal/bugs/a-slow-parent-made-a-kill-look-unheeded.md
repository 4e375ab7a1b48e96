# A parent that was slow to die made a kill look unheeded

**Found by** reading the code, in a search for what depends on time.

**How it showed.** If one signal ended a writer and its parent, and the parent took two looks longer to go, all of the task's files were unfinished, even those that it had closed.

**Cause.** A writer counted as unreaped after a turn as a zombie, even if its parent was dying too.

**Fix.** It does so only while its parent lives.

**Test.** [One rule](../stopped-helpers.md) has since replaced this fix. Its tests are `workspace.TestOrphansAreWaitedForAndJudged`, `TestWhatAKilledWriterLeavesNeverPassesForWhole` and `TestAScriptThatStopsDaemons`.

**Cost.** None.
