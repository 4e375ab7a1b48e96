# An appender's position was wrong under a lock

**Found by** an independent test of mounts under faults.

**How it showed.** Programs on two mounts appended under `flock`, and `tell()` pointed at each other's records.

**Cause.** Linux takes the position from its own size of the file. The mount raised that only for handles that may read, and never lowered it.

**Fix.** The size is always raised. No notification lowers it, so a lock has a helper process look the inode up if the file has shrunk. Failing that lock instead would break every logger whose file is rotated by `copytruncate`.

**Test.** `TestAnAppenderThatHoldsALockIsToldWhereItsRecordIs`.

**Cost.** A short process for the first lock after another client has shortened a file that is open for appends.

**A regression.** After `umount -l` no path led the helper to the mount, so that lock failed with `ESTALE`. A descriptor of the root would lead there, but would keep the mount from ending.
The helper now asks about the locker's own descriptor, through /proc: `TestAnAppenderCanLockAShortenedFileOnADetachedMount`.
