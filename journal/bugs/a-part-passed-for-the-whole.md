# A part of an open file passed for the whole

**How it showed.** After an exclusive create, an early `fsync` or fork, a close with a high descriptor or a mapping left, or an `fsync` that took the name back, `cat`, S3 and the SDK gave what had been written as a whole file. It stayed so if the mount died.
If the file was removed then, a plain `rm` was not refused, and `trash restore` brought back the part in place of the whole output.

**Cause.** Saves and marks were separate commits, only the timer and some closes marked, and a close was taken for the last if in doubt.

**Fix.** Every save of a file that may still be open marks it in the same transaction, and a close is the last only if `/proc` shows that. What an `fsync` saves to the trash, and what `resave` makes of a file that was still open, is unfinished too. See [last-close.md](../last-close.md).

**Test.** `TestNoVersionHasAnOpenFileAsWhole`, `TestAFileWithNoRoomForAClaimIsUnfinishedAllTheSame`, `TestASyncThatTakesTheNameBackLeavesTheFileUnfinished`, `TestAPartInTheTrashIsUnfinished` and `TestAResavedFileIsWholeJustIfItHadBeenClosed`. A track of `torture` checks both directions.

**Cost.** See [last-close.md](../last-close.md#what-it-costs). A holder that `/proc` gives no sign of still opens a window: `TestAHolderOfWhichProcGivesNoSignKeepsItsFileUnfinished` is [expected to fail](a-later-close-forgot-a-sent-descriptor.md).

**What failed.** At first `ln` refused a file that its own mount was writing, which broke publishing by a link before the close. The clone is now finished with its source: `TestALinkToAnOpenFileIsWholeOnlyIfItHasAllOfIt`.
