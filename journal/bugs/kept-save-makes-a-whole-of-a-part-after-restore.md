# A kept save made a whole file of a restored part

**Found by** an independent test of the operator's tools.

**How it showed.** A backup had A, the lost tree had A and B, and the spool had C. After the restore, the kept save made a whole file of A and C.

**Cause.** As for [a file that is open across a recovery](open-file-gets-a-hole-after-recover.md).

**Fix.** The record carries the version of the last edits. For an older record, the version that its changes lie over stands in.

**Cost.** None.

**Test.** `recovery.TestASaveThatGoesOnFromUndoneBytesLeavesItsFileUnfinished`, and `clustertest.TestEverySaveSaysWhichSaveItGoesOnFrom`.
