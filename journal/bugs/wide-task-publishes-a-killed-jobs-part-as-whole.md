# A wide task published a killed job's part as whole

**Found by** an independent test of 2802e2b1, at the limits.

**How it showed.** With 140 jobs side by side, the half output of one that was killed passed for whole.

**Cause.** Only 256 processes got a pidfd, ancestors of writers among them. Any other counted as not killed.

**Fix.** All that a failed task wrote is [unfinished](../failed-tasks.md). In a task that succeeds, only writers take a pidfd, up to a third of the limit on descriptors. One that gets none counts as killed.

**Test.** `workspace.TestAWriterForWhichThereIsNoHandleCountsAsKilled`.
