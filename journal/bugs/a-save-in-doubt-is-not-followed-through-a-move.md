# A first save in doubt is not followed through a move

**Open.**

**How it showed.** The first `fsync` of a file that was opened with `O_TRUNC` timed out, but was applied. Another client moved `/f` to `/g`. The close succeeded,
and left a whole `/f`, and an unfinished `/g`. No byte is lost. A file that is appended to fares the same, but if it is too large to travel in a commit, `/f` is a copy of a part and stays unfinished too.

**Cause.** The mount's node does not learn of the entry that the late save made. So the close puts the file under its name once more, and the mark leaves `/g`.

**Test.** `TestAFileThatIsMovedWhileItsFirstSaveIsInDoubtIsFinishedWhereItIs`, which is marked as expected to fail.
