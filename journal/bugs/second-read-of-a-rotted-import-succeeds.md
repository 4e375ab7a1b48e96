# The second read of a rotted import succeeded

**Found by** an independent test of the fix to damaged imports.

**How it showed.** The first `cat` of a rotted object on a mount gave `EIO`. The next exited 0 with the wrong bytes.

**Cause.** Only the open file knew of the damage. The kernel kept the pages of the first read, so the second asked only for the end, which has no sum.

**Fix.** The client remembers each object whose sum was wrong. It refuses reads of that which skip a stretch, until a read from start to end has the right sum.

**Test.** `TestDamageToAnImportedObjectThatComesInRangesFailsTheRead`.

**Cost.** Once the object is mended, a mount that has its old pages still refuses it until those are dropped.
