# Two programs held the flock of a directory that had been moved

**Found by** an independent test of open files.

**How it showed.** Another mount moved a directory above a locked one. A second program on the locker's mount then got the lock by the new path.

**Cause.** Linux keeps a directory's `flock` with its inode, and never tells the mount. A directory that was moved elsewhere got a second inode.

**Fix.** A directory that is open, and locked according to `/proc/locks`, keeps its node, and the kernel moves that in its own tree. Another node of it cannot be opened meanwhile.

One node for *every* directory was rejected, from Linux's `__d_unalias`. That only tries the mount's rename mutex, so lookups of moved directories would fail with `ESTALE` during any rename between directories.
And a rename whose two lookups find one inode succeeds without a request, so two workers that claim a job by one rename could both win.

It is [a limit](../../docs/guide/rules.md#directories) for two descriptors that are opened on either side of the move before either is locked. To cover those would put that price on every directory that `find` has open, as [a trial](../directories-in-the-kernel.md) has shown.

**Test.** `mount.TestALockedDirectoryStaysLockedWhenItIsMovedElsewhere` and `TestALockedDirectoryIsNotOpenedThroughItsFormerNode`.

**Cost.** While a moved directory is locked, its first lookup by the new path can fail with `ESTALE`, as can an open from a working directory that is another inode of it. In a PID namespace, `/proc/locks` hides a lock whose taker has exited.
