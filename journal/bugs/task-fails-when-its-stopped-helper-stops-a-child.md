# A task failed when its stopped helper stopped a child

**Found by** an independent test of the fixes to tasks.

**How it showed.** The command terminated a helper, and ended. The helper's trap then terminated its own child, and the task failed for that one's end.

**Cause.** The supervisor stopped listening when the command ended. Where Linux names no senders, only a process with a handler counted as one that might be stopping.

**Fix.** It listens on, and a signal is the task's if its sender has had one of the task's. Without senders, a helper's descendants count with it, and none is excused once one has had SIGTERM from outside.

**Test.** The rows "a helper that leaves its child" and "a worker that is stopped late" of `workspace.TestOrphansAreWaitedForAndJudged`.

**Cost.** The looks at the processes go on until the last orphan has ended.
