# An undelete brought back a failed task's stage

**Found by** an independent test of 2802e2b1, of tasks.

**How it showed.** A large task failed for the quota. `trash restore DIR` then also restored its `.coppice-run-*`, which mounts hide and no collection takes.

**Cause.** A task withdraws its stage by an ordinary removal, which counted as part of its user's last one.

**Fix.** A restore by path passes over stages, unless the path leads into one.

**Test.** `TestARestorePassesOverATasksStage`.

**Cost.** Nothing.
