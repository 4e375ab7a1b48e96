# A container hid its open files from the task

**Found by** an independent test of 2802e2b1, from public reports.

**How it showed.** With the task's directory bound at another path, a killed program's output passed for whole, and writes after a move were lost.

**Cause.** Files were known by the text of /proc's links, which has the path in the container.

**Fix.** Each look reads the table of mounts of every namespace and root that the task's processes have: see `places.go`. To go by `statx` alone would not do, since overlayfs shows the lower inode for some copied files.

**Test.** The container's cases of `workspace.TestWhatAKilledWriterLeavesNeverPassesForWhole` and `TestAnOpenFileThatLosesItsDirectoryFailsTheTask`.
