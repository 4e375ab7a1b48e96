# A collection of many days used up the reserve of a full bucket

**How it showed.** `coppice gc` in a full bucket stopped between two windows of chunks, before it had come to the deleted ones. Only more room helped then. Nothing was lost.

**Cause.** A collection renewed its lease every 20 s. Each renewal brings a checkpoint, which writes 16 leaves of the catalog again, and only a later collection frees those packs.
With 100,000 rows in the catalog and the default flags, that came to 9.6 MB an hour, or the whole reserve in under five days. By
[arithmetic](../../docs/design/scale.md#an-old-tree), a whole collection takes that long after some eight months at the lab's load, and it comes to the youngest chunks last.
What it frees on the way adds to the room.

**Fix.** In a full bucket, the time to the next renewal is the collection's age, up to 20 minutes, and each renewal lasts that much longer.
That is a sixtieth of the checkpoints, so by the same arithmetic the reserve lasts nine months, or over four since [spares](../spares.md).

**Afterwards.** At first that time was half the age. Spares then doubled what each checkpoint stores of the catalog, and the test's collection came to use all but 9 KB of its 256 KiB.
If one more checkpoint got ahead of its last commit, that never fitted: in 15 runs of 560, and in 3 of 243 at 8e56e70. Most of the room went on the early renewals.
With the whole age there are fewer of those. At least 85 KB were left in each of 1,200 runs of the same test.

**Test.** `gc.TestALongCollectionDoesNotUseUpTheReserveOfAFullBucket`, which is scaled down, and `TestALongCollectionInAFullBucketIsNotTakenForDead`.

**Cost.** In a full bucket, routine collections wait up to 21 minutes for a long one that has died. `coppice gc` does not wait.
And a long one that was paused or overtaken may go on reading for 20 minutes before it learns of that. It commits nothing.

**Tried first.** The committer made no checkpoint for a tail of renewals alone. That touched the commit path, and the test still failed, since it has too little room even for their commits.
