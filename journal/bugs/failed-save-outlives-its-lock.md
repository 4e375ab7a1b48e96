# A failed save outlived its lock

**Found by** an independent test of mounts under faults.

**How it showed.** An `fsync` under a lock file failed, and the lock was released. The later `close` put those bytes over the next holder's.

**Cause.** A release looked only at the file that was locked.

**Fix.** Before any lock is released or weakened, each file whose save has failed under a lock is saved, or else set aside. Saving all files at each release was dropped: sqlite would wait for every unrelated upload.

**Test.** `TestASaveThatHasFailedUnderALockIsMadeBeforeTheReleaseOrNever`.

**Cost.** Another program's release can set such a file aside, since nothing says which files a lock is for.
