# A second recovery dropped all that was done since the first

**Found by** an independent test of [the fix for false starts](recover-takes-a-branch-that-nobody-wrote.md), which had brought it in.

**How it showed.** After a recovery that left out a false start, somebody named a version and changed no file. The next `recover` asked for `--accept-loss`, and then lost the name.

**Cause.** It left out the false start and every later epoch that had changed no file, whichever branch that was on.

**Fix.** Only the last era is searched for forks. In it, an epoch stays if its first commit follows one that stays.

**A first try** had just the first half. The same loss remained if the right disks were put back with no recovery.

**Test.** `TestABranchThatChangedNoFileDisplacesNone` and `TestWhatFollowedAFalseStartOnTheRightDisksIsKept` in `maintenance/recovery`.
