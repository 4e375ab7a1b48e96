# A task failed for a helper that it had stopped itself

**Found by** an independent test of the fixes to tasks.

**How it showed.** `server & trap 'kill $!' EXIT` failed the task if the server handled SIGTERM and then exited 143, as a JVM does.

**Cause.** Since [orphans are judged](sigterm-publishes-a-part-with-exit-0.md), only one that was visibly dying at the command's end was excused.

**Fix.** One that had a handler for SIGTERM then, and ends by that signal, is excused too, unless a file was open for writing or has been written since.
Excusing every process that has not written was rejected: a `sort -o` that fails before it opens its output would go unnoticed.

**Test.** `workspace.TestOrphansAreWaitedForAndJudged`.

**Cost.** A late `grep` that finds nothing, or such a helper with a log in the task's directory, still fails the task unless the script waits for it.
