# A user's task missed a SIGTERM from outside

**Found by** an independent test of the fixes to tasks.

**How it showed.** Somebody terminated an orphan between two of its appends. The task exited 0, and the part was whole.

**Cause.** Linux tells a user neither who has sent a signal nor who has written a file. Only the victim's open files became unfinished, and it had none.

**Fix.** The task fails if such an orphan was detached from the start and has written to any disk, and the command runs on for 0.3 s. [The decision](../stopped-helpers.md) says what stays open, and why.

**Test.** [One rule](../stopped-helpers.md) has since replaced this fix. Its tests are `workspace.TestOrphansAreWaitedForAndJudged`, `TestWhatAKilledWriterLeavesNeverPassesForWhole` and `TestAScriptThatStopsDaemons`.

**Cost.** A user's task fails, and keeps its work, if it stops a daemon that has written a file and dies of the signal, and then goes on.
