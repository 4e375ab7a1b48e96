# A long trace took the reserve of a full bucket, and the collection hung

**How it showed.** A collection in a full bucket stayed in its trace, and nothing was freed.

**Cause.** A trace stores a progress record each minute, and none is deleted before the trace has ended. With 16 million marks of chunks
a record has about 80 MiB, so a trace of a quarter of an hour would use up the default reserve. The next PUT was then repeated for ever.

**Fix.** A trace saves nothing while the bucket is full.

**Test.** `gc.TestProgressRecordsDoNotUseUpTheReserveOfAFullBucket`, which is scaled down. The sizes above are arithmetic.

**Cost.** If a collector dies while the bucket is full, the next one repeats what was traced since it filled.
