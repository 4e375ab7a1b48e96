# A recovery that lost nothing refused past times

**Found by** an independent test of [the fix for times in a gap](a-time-after-the-backup-reads-the-backup.md), which had brought it in.

**How it showed.** Under the rule `replicated`, `recover` was given every old disk. `--at @TIME` was then refused for each time between the last commit and the recovery.

**Cause.** Every recovery under that rule counted as one that may have lost writes.

**Fix.** It does not if it has the disks of most members, since one of those has each acknowledged commit.

**Test.** `TestARecoveryWithMostDisksRefusesNoTime` in `maintenance/recovery`.
