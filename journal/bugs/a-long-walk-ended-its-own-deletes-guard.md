# A long walk ended its own delete's guard

**Found by** an independent test of 2802e2b1, of deletes and the clients. b2cf8374 did not have it.

**How it showed.** `find run -name '*.bam' -delete` took an arrival, if about 17,000 directories lay between two matches.

**Cause.** A sweep was a field of a listing, and the table of listings dropped the oldest to make room.

**Fix.** Sweeps have a table of their own. If even that is full, a live sweep is merged into a record that each unknown sweep of its job goes on with.
A job that has lost a listing counts as having listed every directory, and the listing of an open directory is the last to go.

**Test.** The stories of "a long walk" and "a crowd of sweeps" in `sweep.TestStories`.
