# A task failed for a helper that it had killed, and other kills went unseen

**Found by** independent tests of the fixes to tasks, which had brought in the first.

**How it showed.** A command sent SIGKILL to a helper with a log and did not wait. The task exited 1.
Yet a writer's part passed for whole if it was killed just as its parent ended, or under `--publish-failed` if `make` hid the kill behind its exit code 2.

**Cause.** The supervisor noted that a process wrote, but not what. So it could only fail the whole task or ignore the kill. It never heard of a process that another had waited for.

**Fix.** It notes each writer's files. One that wrote only a log, or died with its parent, leaves those unfinished and does not fail the task, unless the machine's count of OOM kills has risen.
It holds a pidfd of each writer, which since Linux 6.15 tells how that has ended, whoever waited. If the command fails, killed writers' files are unfinished.

**What lost.** To learn the sender by a seccomp filter on `kill` was rejected by argument: the call could then fail with `EINTR`, and would fail for good in a daemon that outlives the task.
To excuse every process that has only its standard output there would let `job >out &` be killed with exit 0.

**Test.** `workspace.TestWhatAKilledWriterLeavesNeverPassesForWhole` and `TestAWriterThatIsKilledWithItsParentLeavesItsFileUnfinished`.

**Cost.** The log of a helper that met SIGKILL and was not waited for needs `coppice finish`. A log is known by its name or by being the standard error; with any other file the task still fails.
A writer that lives for less than a look, usually 0.1 seconds, is still missed.
