# A collection took a sound pack for corrupt

**How it showed.** `gc.TestDamageOnTheWayIsNotCopied`, in which three reads of ten are damaged, failed once in some 400 runs: "no two reads agree". Nothing was lost.

**Cause.** Compaction reads a pack until two reads agree, 16 times at most. It compared each read only with the one before.

**Fix.** It compares each with all the earlier ones, by their hashes.

**Test.** `gc.TestTwoSoundReadsOfAPackNeedNotFollowEachOther`.

**Cost.** Each read of a pack that is compacted is hashed. That has not been timed.
