# The rename of a busy log blocked deletes in a full bucket

**Found by** an independent test of [the mend for truncations](a-waiting-truncation-blocks-deletes-in-a-full-bucket.md).

**How it showed.** A truncation or a rename of a log with unsaved writes waited for room without end. The rename also blocked `rm` in its directory.

**Cause.** The timer's save waits for room with the file's mutex held, and only a call's own requests were bounded. The save before a rename or a link had no bound either.

**Fix.** That save has the bound. The wait for the mutex ends with `ENOSPC` after a multiple of 5 s, once the client has been refused for want of room meanwhile.
A plain timeout was not built: it would fail these calls in any outage, or behind any slow upload.

**Left.** If the job writes on, its next `write` waits for room with the kernel's lock of the file held. A rename then waits in the kernel, and never reaches the mount
(`truncating-a-busy-log-blocks-deletes-in-a-full-bucket`, which is marked). Only to fail that `write` would end it, and the job would then die where it now pauses.

**Cost.** Such a call fails, where it would have gone on once there was room.

**Test.** `mount.TestAChangeOfAFileWhoseSaveWaitsForRoomGivesWayToARemoval`.
