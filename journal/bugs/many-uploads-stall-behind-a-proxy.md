# Many uploads at once all stall on a thin link behind a proxy

**Open.**

**How it showed.** A client sent 16 chunks of 1 MiB at once, on real sockets, through a proxy whose buffers took them whole and which passed on 256 KiB/s. All failed as unavailable after 277 s,
though the link could have carried them in 64 s. One chunk of 8 MiB, and eight of 2 MiB, were stored. A Writer keeps its bytes, and a stream fails.

**Cause.** The client sees only what its sockets take. After that, an attempt is given 30 s, and the time of its own bytes at 64 KiB/s. Sixteen that share the link each get less, so all are cut and start again together.

**What was considered.** Neither of these was built. Allowing for the bytes of all uploads would leave a request that hangs on a good link unreplaced for half an hour.
Having the repeats take turns needs a bound, so that new uploads cannot starve them.

**Test.** `client.TestManyChunksArriveOverAThinLinkBehindAProxy` is expected to fail.
