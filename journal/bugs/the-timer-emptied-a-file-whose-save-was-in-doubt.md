# The timer emptied a file whose first save was in doubt

**How it showed.** A new file was appended to. Its first save timed out but was applied. Another client moved it, the mount lost its lease, and that version left the history.
After the timer had run, a further write and the close succeeded. They left a whole file under the old name, without the first bytes.

**Cause.** The Writer had learned that its appends were saved, and dropped them. The node could not read that version, and still took the file for new.
So the timer made an empty file to carry the mark, and laid the Writer over that.

**Fix.** `Writer.Settle` says which save was applied, and a new file's node always comes to stand for that entry. That needs no history.

**Test.** `TestTheTimerPutsNoEmptyFileInPlaceOfAFirstSaveThatHasLeftTheHistory`.

**Cost.** Such a close now fails and keeps the later bytes on the machine, as for [any file that was moved with no live mark and no history](a-very-short-history-fails-a-close.md).
