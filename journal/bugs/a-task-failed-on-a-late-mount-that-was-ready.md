# A task failed on a late mount that had said it was ready

**Found by** an independent attempt to break the mends of tasks.

**How it showed.** A mount with `--root` was made while a task ran, as an automount is. The task read through it as soon as it was ready, got `ENOTCONN`, and failed. With servers 40 ms away that happened at the first try, and on loopback in none of 12.

**Cause.** The mount waited only until each task had [sealed it](a-task-beside-a-dead-mount-writes-around-its-commit.md). The supervisor then asks the servers twice where the mount's directory is in the task's version, and shows its view only after that.

**Fix.** The mount waits until the seal is covered too.

**Test.** `workspace.TestALaterMountOfADirectoryIsReadyOnlyOnceATaskMayUseIt`.

**Cost.** If a running task keeps the mount sealed for good, the mount says that it is ready only after 5 s. It serves meanwhile.
