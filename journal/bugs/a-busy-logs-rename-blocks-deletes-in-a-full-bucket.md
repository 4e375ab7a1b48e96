# The rename of a busy log blocked deletes in a full bucket

**Found by** an independent test of [the mend for truncations](a-waiting-truncation-blocks-deletes-in-a-full-bucket.md).

**How it showed.** A truncation or a rename of a log with unsaved writes waited for room without end. The rename also blocked `rm` in its directory.

**Cause.** The timer's save waits for room with the file's mutex held, and only a call's own requests were bounded. The save before a rename or a link had no bound either.

**Fix.** That save has the bound. The wait for the mutex ends with `ENOSPC` after a multiple of 5 s, once the client has been refused for want of room meanwhile.
A plain timeout was not built: it would fail these calls in any outage, or behind any slow upload.

**A second cause.** If the job wrote on, its next `write` waited for the timer's save with the kernel's lock of the file held. A rename then waited in the kernel, and never reached the mount.
We first thought that only failing that `write` would end it. But the `write` needs no room, and nobody needs the timer's save. That now gives up after 0.1 s in a full bucket, and the bytes stay in the spool.

**Left.** An `fsync`, or a `write` that has to upload, does need room, and waits for it with that lock held. To fail it would kill a job that otherwise pauses.

**Cost.** Such a call fails, where it would have gone on once there was room.

**Test.** `mount.TestAChangeOfAFileWhoseSaveWaitsForRoomGivesWayToARemoval`, `mount.TestATimersSaveGivesUpOnAFullBucket`, and the scenario `truncating-a-busy-log-blocks-deletes-in-a-full-bucket`.
