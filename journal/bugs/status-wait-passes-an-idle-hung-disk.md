# `status --wait` passed a disk that hung in a quiet cluster

**Found by** an independent check of clients' records against the promises.

**How it showed.** One follower's `fsync` hung while nothing was being written. `status --wait` said "All is well", the operator stopped another member, and no write succeeded.

**Cause.** A disk was judged only by the writes that it had yet to confirm.

**Fix.** A member that has had nothing to write for 3 s writes its record again, and reports any write that has taken 4 s.
To have each status make the disks sync would close that window of 7 s, but a status must answer at once, and any token may ask for one.

**Test.** `TestStatusTellsOfADiskThatHangsWhileNothingIsWritten`.

**Cost.** An idle member syncs 4 KiB every 3 s, unless it is the only one.
