# A rebuild left a row of the catalog in a lost pack

**What happened.** After `coppice recover` had rebuilt a tree whose newest pack of directories was lost, `fsck` called it sound, and
every collection failed as corrupt. The bucket grew until history had passed. No data was lost.

**Why.** A copy of a range of a file leaves a row in the catalog, which tells the collector of the chunks. If the row has more than two extents,
a checkpoint moves them into a node, in the pack of the directories. The rebuild replaced the directories and kept the catalog. Only the
collector reads that row.

**The fix.** The recovery's commit sets those rows again, as the commits that it replays had them (`copiedRanges`). Keeping the extents in the
row was rejected: there may be 40,000, and the catalog writes its leaves again and again.

**The test** is `TestCollectionWorksAfterARebuildThatFsckCallsSound`.
