# A resumed `fsck` passed a relocated copy unread

**Found by** an independent test of the operator's tools.

**How it showed.** A check was cut short, the tree was relocated, and the same command then said "damaged 0" over a chunk that the copying had spoiled.

**Cause.** The notes of progress named a pack and an offset, which every copy of the tree shares.

**Fix.** Each note has a hash of the store's location and the tree's era. One with another hash is ignored.

**Cost.** A check that an older release began starts afresh.

**Test.** `TestAResumedCheckSkipsOnlyWhatWasCheckedAsDeeply`.
