# Traces that failed at a damaged block filled the bucket

**How it showed.** While an old directory was damaged, each collection traced from the start, saved its progress every minute, and failed. A record can be over 100 MiB.

**Cause.** Only a collection that succeeds frees those records, and since [a failed trace drops its progress](a-saved-trace-kept-a-damaged-directory.md), none failed at once.

**Fix.** After a trace that could not read a block, a server saves no progress until one has ended.

**Test.** `gc.TestTracesThatFailAtADamagedDirectoryDoNotFillTheBucket`.

**Cost.** The first trace after the repair cannot be resumed. Each server that takes up the work, or restarts, still leaves the records of one trace.
