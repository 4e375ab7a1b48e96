# Compaction held up the emptying of a full bucket

**How it showed.** In the harsh schedule of seed 8705079, nine times in ten, a full bucket was not emptied in four minutes. Nothing was lost.

**Cause.** The first collection came too soon to free what had just been deleted, and went on to compact. In a full bucket [copies go one at a time](compaction-fills-the-reserve.md),
and each waits for the store to show it, here for up to 10 s. That took 200 s and more, in which no other collection could run, and the checkpoints of its commits took 2 MB of the reserve to free far less.
A collection that was asked for never left compaction early. A routine one did so only between batches of 8 million blocks, which at that pace is days, by arithmetic.

**Fix.** In a full bucket any collection ends its compaction after the copy at which its time is up. That is the time between routine collections, an hour by default.
The next one frees what has been deleted meanwhile, and then goes on compacting.
The copies [get at least as long as their trace took](a-long-trace-starved-compaction-in-a-full-bucket.md).

**Test.** `gc.TestCompactionInAFullBucketDoesNotHoldUpWhatIsDeletedMeanwhile`. The seed passed 50 times in 50.

**Cost.** In a full bucket `coppice gc` may end with packs left to compact, and each further hour of compaction takes a trace.
