# A past time shows a later write

**Found by** an independent check of clients' records against the promises. It is still open.

**How it shows.** A write waits through a stall of the store. `--at` a time within the stall gives the old file while that lasts, and the new one afterwards.

**Cause.** A commit is dated when it is sealed, and nothing records when it was published.

**Weighed, and not built.** The catalog's record of outages keeps only the last, and none under 5 s. A later commit says how far the root had come, but may be 20 s later, which would hide acknowledged writes.
A read could wait for the commits in flight, and so give one answer. But that would be the later one, and reads would then wait for the store.
An exact answer needs the time of each swing in the root, and then in the next commit.

**Test.** The scenario `a-past-time-shows-a-later-write`, which is marked as expected to fail.
