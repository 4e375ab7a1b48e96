# A collection of many days uses up the reserve of a full bucket (open)

**How it shows.** `coppice gc` in a full bucket stops between two windows of chunks, before it has come to the deleted ones. Only more room helps then. Nothing is lost.

**Cause.** A collection renews its lease every 20 s. Each renewal brings a checkpoint, which writes 16 leaves of the catalog again, and only a later collection frees those packs.
With 100,000 rows in the catalog and the default flags, that came to 9.6 MB an hour, or the whole reserve in under five days. By
[arithmetic](../../docs/scale.md#an-old-tree), a whole collection takes that long after some eight months at the lab's load, and it comes to the youngest chunks last.
What it frees on the way adds to the room.

**Test.** `gc.TestALongCollectionDoesNotUseUpTheReserveOfAFullBucket`, which is scaled down, and expected to fail.

**Weighed, and not tried.** In a full bucket, a collection that was asked for could yield after an hour, as a routine one does, but it would then report an end that it has not reached.
Or a tail of renewals alone could wait longer for its checkpoint, which changes when the horizon can move.
