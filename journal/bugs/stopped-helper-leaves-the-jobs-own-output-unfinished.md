# A stopped helper left the job's own output unfinished

**Found by** an independent test of the fixes to tasks, which had brought it in.

**How it showed.** `job.sh >result.csv` ended with `kill $!` of a helper that was slow to stop. The task exited 0, and `result.csv` was unfinished.
The other way round, a worker that got SIGTERM from outside within 3 seconds of the command's end passed for such a helper, and its part for whole.

**Cause.** A parent is not told who has sent a signal, or when. So the supervisor split the difference: it excused both, and marked the streams of both.

**Fix.** Once the command has ended, it traces the orphans that handle SIGTERM. A SIGTERM from outside then fails the task. If none comes, the helper had its signal before the command's end, and its streams are whole.
A helper's own log stays unfinished if SIGTERM ends its child, since children are not traced.

**What lost.** To trace from the start would keep debuggers out of tasks. To leave every inherited stream whole would pass a killed worker's output for whole.

**Test.** `workspace.TestAnOutputThatAStoppedHelperHasInheritedIsWhole` and `TestAWorkerThatIsTerminatedSoonAfterTheCommandFailsTheTask`.

**Cost.** No debugger can attach to such an orphan meanwhile. Where `ptrace` is not allowed, and for daemons, all is as before.
