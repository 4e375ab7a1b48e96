# A user's task deadlocked on older kernels

**Found by** a run on Debian's 6.1.

**How it showed.** `coppice run` hung for good when its command made a file in a directory that the tree had. `SIGKILL` did not end it, and renames on the spool's disk hung too.

**Cause.** Overlayfs opens a lower directory with the upper layer locked, and the pinned mount's handler of that open looked into the upper layer.

**Fix.** The task hears of a listing at its first READDIR. See [older kernels](../older-kernels.md#the-deadlock).

**Test.** `.ci/kernel-checks/tasks`.
