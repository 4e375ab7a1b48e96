# A task failed for a stopped helper under `timeout`

**Found by** an independent test of the fixes to tasks.

**How it showed.** `timeout 1h server & ...; kill $!` failed the task, if the server took a moment to stop.

**Cause.** `timeout` ignores SIGTERM once it has passed it on, and only a process with a handler counted as a helper.

**Fix.** One that ignores the signal counts too, if its child is a helper or dying. To count every such process excused kills from outside.

**Test.** `workspace.TestOrphansAreWaitedForAndJudged`.

**Cost.** A SIGTERM from outside that `timeout` has had before the command's end is taken for the command's, as with any helper.
