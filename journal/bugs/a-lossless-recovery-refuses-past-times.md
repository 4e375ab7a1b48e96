# A recovery that lost nothing refused past times

**Found by** an independent test of [the fix for times in a gap](a-time-after-the-backup-reads-the-backup.md), which had brought it in.

**How it showed.** Under the rule `replicated`, `recover` was given every old disk. `--at @TIME` was then refused for each time between the last commit and the recovery.

**Cause.** Every recovery under that rule counted as one that may have lost writes.

**Tried, and undone.** 11322039 let the disks of most members prove that nothing was lost. An independent test gave `recover` old snapshots, and `--at` then answered with old bytes for a time after a lost write.
To compare the disks with the bucket would not do, since the store may have stalled before the snapshots were taken.

**Decision.** The refusal stays. It names the version to read, and a wrong answer is worse.

**Test.** `TestNoNumberOfDisksProvesThatNothingWasLost` in `maintenance/recovery`.
