# A waiting create blocked deletes in a full bucket

**Found by** an independent check of recorded requests.

**How it showed.** The bucket was full, and a job on a mount tried to make a file. `ls`, `cat` and `rm` in that directory hung until there was room.

**Cause.** The create was sent again without end, and the kernel keeps its directory locked meanwhile.

**Fix.** A change of a name or of attributes gives `ENOSPC` once the servers have said for 5 s that the bucket is full. A save still waits, since it has bytes to lose and locks no directory.

**Cost.** Such a job fails, where it would have gone on once there was room.

**Test.** `mount.TestACreateInAFullBucketGivesWayToARemoval`.
