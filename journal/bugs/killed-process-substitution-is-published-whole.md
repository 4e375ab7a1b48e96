# A killed writer's part passed for whole if its parent never waited

**Found by** an independent test of the fixes to tasks.

**How it showed.** The writer of `producer > >(gzip >out)` met SIGKILL after the producer's last write. The task exited 0.

**Cause.** [Only a writer's eldest ancestor was noted](orphan-killed-before-the-commands-end-is-published-whole.md), which here is the command.

**Fix.** A writer, or an ancestor of one, is noted too if two looks in a row find it dead and not waited for. Its SIGKILL then fails the task, also if it is reaped after the command.
Noting every writer was rejected: `timeout -s KILL`, and a script that ends with `kill -9 $!`, would fail.

**Test.** `workspace.TestAKilledWriterWhoseParentNeverWaitsFailsTheTask`.

**Cost.** A program that kills its writing child and goes on without waiting fails the task. A writer that dies within two looks of its parent's end, usually 0.2 seconds, is missed.
