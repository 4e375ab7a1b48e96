# The meter of HTTP/2 could sweep its table for each frame

**How it showed.** By reading, and then on the meter alone: with 8,191 calls open, 100 KB of frames for other streams took 1.2 s. It was not shown through a server, whose gRPC refuses calls beyond 4,096.

**Cause.** The table of unfinished messages was swept when it was larger than the number of calls that may be open. So a sweep could free as little as one entry.

**Fix.** It is swept at twice that size.

**Test.** `TestTheMeterDoesNotSweepForEachFrame` in `base/framing`.

**Cost.** A connection's table can have 16,384 entries, and not 8,192.
