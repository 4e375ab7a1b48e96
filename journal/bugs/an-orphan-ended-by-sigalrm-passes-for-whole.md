# The part of an orphan that SIGALRM had ended passed for whole

**Found by** an independent test of the fixes to tasks.

**How it showed.** A background writer met its own alarm while the command ran on. The task exited 0.

**Cause.** There was a list of kills and a list of crashes. SIGALRM, SIGVTALRM, SIGPROF, SIGIO, SIGPWR, SIGSTKFLT, SIGTRAP and the real-time signals were in neither.

**Fix.** Every signal but SIGPIPE and the kills counts as a crash.

**Test.** Two rows of `workspace.TestWhatAKilledWriterLeavesNeverPassesForWhole`.

**Cost.** A command that stops a helper with such a signal must wait for it.
