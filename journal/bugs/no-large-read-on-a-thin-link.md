# No large file could be read over a thin link

**How it showed.** At 3 MiB/s or less, `get` of a large file gave nothing for minutes, and then failed.

**Cause.** Only PUTs reported progress. A window of GETs, and a twin of each, shared the link, and all reached their time limit together.

**Fix.** A transfer in either direction lasts while its furthest attempt moves on. A GET whose bytes are coming gets a twin only if the link is not congested, by the rule that PUTs have. The time for retries counts from the first failure.

**Test.** `TestALargeFileArrivesOverAThinLink`, which also bounds the bytes that twins add.

**Cost.** A GET that stops halfway on a busy link gets its twin up to 3 s later. One that has no answer yet gets it as before.
