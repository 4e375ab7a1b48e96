# A forced task gave a moved file another's bytes

**Found by** an independent test of tasks.

**How it showed.** A task renamed `reads.bam` to `A.bam`. The run was made anew for another sample. `--publish --force` exited 0, and `A.bam` had that sample's bytes. That broke P94.

**Cause.** Force replaced the task's version by the newest, so a stub stood for whatever file had its old path.

**Fix.** The layer is always read against the task's own version. What the task moved is cloned from there, unless the same entry with the same bytes is still in place. See [forcing a task](../forcing-a-task.md).

**Test.** `workspace.TestForce`, `TestForceAfterTheTasksVersionHasExpired` and `TestForcingOverACloneEqualsALocalCopy`.

**Cost.** If those bytes have left the history too, the work cannot be published.
