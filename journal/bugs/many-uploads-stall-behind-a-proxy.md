# Many uploads at once all stalled on a thin link behind a proxy

**How it showed.** A client sent 16 chunks of 1 MiB at once, on real sockets, through a proxy whose buffers took them whole and which passed on 256 KiB/s. All failed as unavailable after 277 s,
though the link could have carried them in 64 s. One chunk of 8 MiB, and eight of 2 MiB, were stored. A Writer keeps its bytes, and a stream fails.

**Cause.** The client sees only what its sockets take. After that, an attempt is given 30 s, and the time of its own bytes at 64 KiB/s. Sixteen that share the link each get less, so all were cut and started again together.

**Fix.** Uploads that have stalled take turns, 2 MiB or one chunk at a time. One waits for its turn only while others are being stored in theirs, and that time is not held against it.
New uploads do not wait, and take no turn, so they cannot starve the repeats.

**What lost.** Allowing for the bytes of all uploads would leave a request that hangs on a good link unreplaced for half an hour.

**Tests.** In `client`, `TestManyChunksArriveOverAThinLinkBehindAProxy`, `TestALargeFileIsStoredOverAThinLinkBehindAProxy` and `TestManyUploadsThatHangEndAboutAsSoonAsOne`. On real sockets, to a server that took 16 chunks of 1 MiB whole and worked them off at 256 KiB/s, all were stored within 120 s, and no turn was left taken.

**Cost.** The first attempts are still wasted, and behind such a proxy one chunk alone still needs about 64 KiB/s. After a silence of the store, the chunks that stalled go in turn, and one may fail an attempt's time later than it did.
