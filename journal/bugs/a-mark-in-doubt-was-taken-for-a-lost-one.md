# A mark in doubt was taken for a lost one

**How it showed.** A file's `fsync` timed out. Another writer of the file died, the mount looked at it, and it was then removed. The close put it in the trash as whole, with the dead writer's part.
And in a random test, a file that was looked at and replaced after such an `fsync` stayed unfinished in the trash, though it had no other writer.

**Cause.** `noteDeaths` took any mark that was not known to be live for one with no claim, as a mark is from a save in doubt until the next save.
So it counted one dead writer as the mount itself. If it found none, it concluded that somebody had taken the mount's place.

**Fix.** It does so only if the lease is known to have ended, or the mark is known to have no claim. A file with no live writer at all still counts the mount among its dead,
unless its first mark is in doubt and not known to have been applied (`Mark.MayCount`). Such a mark had hidden a dead writer too.

**Tests.** `TestAMountWhoseSaveIsInDoubtDoesNotTakeADeadWriterForItself`, `TestAMountWhoseFirstMarkWasNotAppliedDoesNotTakeADeadWriterForItself` and `TestAFileThatIsLookedAtAndReplacedWhileItsLastAppendIsInDoubtIsWholeInTheTrash`.
The random test is `TestAJobsOutputIsWholeWhateverBecomesOfItsFile`; `-first-job-story` and `-job-stories` choose its seeds.

**Cost.** A mount that has lost its lease, and looks at its file before it has learned that its first mark was applied, takes itself for a dead writer until a look after its next save.
If the file is removed or replaced just then, it stays unfinished. That is open: `TestARemovedFileIsWholeInTheTrashThoughItsFirstMarkWasInDoubtAndLost` is marked.
To count such a mark was tried, and hid a dead writer, as above.

**Afterwards.** That also took a lost mark for a live one while the attempt to set it again was in doubt. If another writer had resumed the file, and it was then replaced, the close added it to the trash as whole, with the other's part.
[The entry's stamp](a-lost-mark-finishes-for-one-who-resumed-it.md) now tells: `TestAMountWhoseNewClaimIsInDoubtDoesNotTakeALiveWriterForItself`.
Before there was a stamp, such a mark counted as lost until the attempt was known to have been applied. That left a whole file unfinished in the trash, and has been undone: `TestAReplacedFileIsWholeInTheTrashThoughItsNewClaimWasInDoubt`.
