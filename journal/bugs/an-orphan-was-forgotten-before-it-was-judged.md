# An orphan was forgotten before its end was judged

**Found by** reading the code, in the search for [a chance failure](a-reaped-writer-passed-for-alive.md).

**How it showed.** If the thread that had reaped a killed writer was held up for two looks, that writer's output was published as whole.

**Cause.** A process is remembered for one look after it has gone, and it went before its end was judged.

**Fix.** While the command runs, the supervisor waits with `WNOWAIT`, judges the end, and reaps only then. To remember the dead for longer would still have rested on time, and ids are reused.

**Test.** `workspace.TestAKilledWriterIsRememberedUntilItIsJudged`.

**Cost.** None.
