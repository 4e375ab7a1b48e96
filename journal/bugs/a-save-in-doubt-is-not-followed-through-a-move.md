# A first save in doubt is not followed through a move

**How it showed.** The first `fsync` of a file that was opened with `O_TRUNC` timed out, but was applied. Another client moved `/f` to `/g`. The close succeeded,
and left a whole `/f`, and an unfinished `/g`. No byte is lost. It was the same without `O_TRUNC`, and with `O_APPEND`.

**Cause.** The mount's node does not learn of the entry that the late save made. So the close puts the file under its name once more, and the mark leaves `/g`.

**Fix.** That save also set the mark, which finds out in which version it was applied. Before its next save, the node comes to stand for the entry of that version, and follows it as any other.
If that version has left the history, the file is saved under its name once more, as before, unless [the save had appends](the-timer-emptied-a-file-whose-save-was-in-doubt.md).

**Test.** `TestAFileThatIsMovedWhileItsFirstSaveIsInDoubtIsFinishedWhereItIs` and `TestACloseFollowsTheFileThatATimedOutMarkMade`.

**Cost.** One more read after such a save. The SDK has `Mark.LastSet` and `Writer.Settle`.

**Open.** See [the file that is moved away and back](a-mount-finished-the-part-that-it-joined.md).
