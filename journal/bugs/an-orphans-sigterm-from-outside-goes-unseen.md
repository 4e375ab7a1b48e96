# A task guessed who had sent a signal

**Found by** independent tests of the fixes to tasks.

**How it showed.** An operator's SIGTERM ended an orphan that was writing, and its part was published as whole.
Conversely, a task failed if it sent SIGKILL to its own helper, and its output was unfinished if a helper that it had stopped had inherited that.

**Cause.** The supervisor took every SIGTERM for the command's, and every SIGKILL for another's.

**Fix.** It learns from a tracepoint which signals the task has sent. Where Linux refuses that, as to users, the files that an orphan had opened are unfinished after any signal.

**What lost.** A seccomp filter, and three guesses: see [the decision](../stopped-helpers.md).

**Test.** [One rule](../stopped-helpers.md) has since replaced this fix. Its tests are `workspace.TestOrphansAreWaitedForAndJudged`, `TestWhatAKilledWriterLeavesNeverPassesForWhole` and `TestAScriptThatStopsDaemons`.

**Cost.** For root, about 0.1 s for each task and 0.5 ms for each process. For a user, the log of a helper that is stopped by its pid file needs `coppice finish`.
