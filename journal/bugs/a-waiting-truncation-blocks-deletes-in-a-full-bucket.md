# A waiting truncation blocked deletes in a full bucket

**Found by** an independent test of [the mend for creates](a-waiting-create-blocks-deletes-in-a-full-bucket.md).

**How it showed.** A truncation waited for room without end. So did `rm` of that file, and with it all else in its directory.

**Cause.** A truncation is a save, and saves waited. The kernel keeps the file locked meanwhile. The mount's own removal also waited for any save of its file, with the directory locked.

**Fix.** A truncation gives `ENOSPC` after 5 s, and is taken back. If the file has other unsaved writes it gives `ETIMEDOUT`, and goes with their save. A removal waits 5 s for a save, which then finds out by itself.

**Left.** Linux also locks a file during `write` and `fsync`, which still wait. So stop a file's writers before you remove it.
To have the timer's save give up was not built: the job would write on until an upload is refused, and fail where it now pauses.

**Cost.** A job that truncates a file fails, where it would have gone on once there was room.

**Tests.** `mount.TestATruncationInAFullBucketGivesWayToARemoval` and `TestARemovalDoesNotWaitForEverForASaveOfItsFile`.
