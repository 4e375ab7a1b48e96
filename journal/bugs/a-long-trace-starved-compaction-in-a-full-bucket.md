# A long trace starved compaction in a full bucket

**How it showed.** In a simulated full bucket whose trace took an hour, `coppice gc` compacted one pack of 20, and ended. Nothing was lost.

**Cause.** In a full bucket [compaction ends when its time is up](compaction-held-up-the-emptying-of-a-full-bucket.md), and that time included the trace that gathers digests.
So a tree whose trace is longer than the time between collections paid two traces for each copy.

**Fix.** The copies get at least as long as that trace took.

**Test.** `gc.TestALongTraceDoesNotStarveCompactionInAFullBucket`. The harsh seed 8705079, which showed the earlier bug, passed 30 times in 30.

**Cost.** In such a tree, what is deleted meanwhile waits for up to the time of one more trace.
