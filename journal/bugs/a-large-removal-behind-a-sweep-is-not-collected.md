# A large removal was not collected if a sweep had just passed it

**How it showed.** Most of a busy tree was removed while routine collections were taking turns with a sweep of all chunks. The chunks that the sweep had passed stayed.

**Cause.** The fall of the census called for a full collection. That took up the sweep where it was, and reset the census's peak. Nothing then called for another,
until the tree was quiet or had grown by half.

**Fix.** No full trace is due while a sweep of all chunks is under way. What calls for one still does so when the sweep has ended.

**Test.** `gc.TestALargeRemovalBehindASweepIsCollected`.

**Cost.** The packs of a large removal wait for the sweep too, as they did when a collection ran in one piece. If a full collection is killed in its sweep, that is finished and then made once more.
