# A long compaction held up young garbage, and the expiry of leases

**How it showed.** The sparse packs of an old generation had many times the blocks whose hashes one trace gathers. A routine collection made all those traces, one after another, and no other ran meanwhile.

**Cause.** [The traces for hashes](compaction-copied-damage-that-repeated.md) did not take turns, as those for windows of chunks do. Their time too grows with the square of the tree's size.

**Fix.** A routine collection that has spent an hour on compaction, and has compacted something, begins no further trace. It records its generation as due.
So the next expires leases, deletes what has died, and goes on with the packs that are still sparse.

**Test.** `gc.TestALongCompactionTakesTurnsWithOtherWorkAndEnds`.

**Cost.** Each turn marks that generation again, and takes a step with its chunks. Young sparse packs are compacted only after the old ones.
