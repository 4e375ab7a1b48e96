# Tests of orphans failed if the command was slow

**Found by** running the tests of tasks with random stalls of 0.45 s in the shell's `fork`, `dup2`, `kill`, `execve` and `_exit`, by a preloaded library.

**How it showed.** Two rows of `TestOrphansAreWaitedForAndJudged` found `f` whole, and wanted it unfinished.

**Cause.** The command wrote and closed `f`, and the victim never changed it. So it was whole, and came out unfinished only if the command ended before a look had noted that.

**Fix.** The victim's side now writes to `f`, there and in a third row of that form. The rows expect what they did.
