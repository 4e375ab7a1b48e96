# A task that was killed as it started could never end

**Found by** an independent test that kills tasks at random.

**How it showed.** After 2 of about 230 kills, the supervisor stayed beyond any signal, and kept the job's output open. Its caller hung.

**Cause.** One process both serves the view and mounts an overlay on it. A thread that waits for an answer keeps the process's descriptors open, `/dev/fuse` among them, so Linux never ends the wait.

**Fix.** Such calls are made by a thread with a table of descriptors of its own, which lacks that device. The supervisor also skips the probe that a new mount makes of itself.

**Test.** `workspace.TestATaskThatIsKilledWhileItMountsItsViewEnds`.

**Cost.** A few short-lived threads.
