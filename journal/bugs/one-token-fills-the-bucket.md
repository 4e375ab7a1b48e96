# One token fills the bucket

This bug is open.

**Found by** a reading of the promises, and then shown on real processes.

**How it shows.** A token whose directory has a quota of 10 MB rewrites a file of 4 MB until a bucket of 50 MB is full. No other token can then write.

**Cause.** A quota counts only the newest version. The history and the trash keep every earlier file.

**Why no mend keeps the other promises.** S3 has no call that tells how much room is left: a server learns that a bucket has a limit only when a PUT is refused.
Until then the run is the same as one on a bucket without a limit, where this token is a job that saves its checkpoint again and again.
There each rewrite must be accepted, since it is within its quota, and each earlier file must be kept (P18, P23).
So the same happens here, until less than one chunk of room is left. Room for another token could then come only from deleting what is promised to be kept.

**What was considered.** None of these was built.
- To refuse a token once its history passes some multiple of its quota. The test needs a multiple under 5, which refuses the sixth rewrite in a week of a file that nearly fills its quota, in any bucket.
- To count the trash against the quota. That refuses even more, and a removal would no longer make room.
- To give the bucket's reserve to the other tokens. They would use it up in seconds, and without it a full bucket can never be emptied.

**What would do.** A limit that the operator sets on what a token keeps in the history, or on the bucket as a whole. That is a new setting, and needs the collector to count bytes by token.

**Test.** `.ci/scenarios/one-token-fills-the-bucket`.
