# A second recovery took the first one's disks

**Found by** an independent test of the operator's tools.

**How it showed.** The manual's `mv` put each disk inside the `coppice.old` of an earlier recovery. `recover --disk coppice.old` then read the stale disks, and lost writes that the true ones had.

**Cause.** It checked only that a disk was of this tree.

**Fix.** Before it leaves its marker, it refuses a disk from an earlier era than the last committer's. The manual has `mv -T`, which fails if the place is taken.

**Test.** `TestADiskFromBeforeAnEarlierRecoveryIsRefused` in `maintenance/recovery`.

**Cost.** None.
