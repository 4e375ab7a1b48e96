# A kept save of format 3 could not be sent

**Found by** an independent test of upgrades.

**How it showed.** `coppice resave` failed with an error of JSON for every save that a mount of format 3 had kept.

**Cause.** Every record without a format's number was read as one of format 4 or 5.

**Fix.** Those records are known by their field `partial`, and all their fields are mapped. Appends that were in doubt need a new path, as in the later records. It costs nothing.

**Test.** `clustertest.TestARecordWithNoFormatIsSavedOnceOrLeftAsItIs`.
