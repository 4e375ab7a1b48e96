# An empty file stood in for a moved one

**How it showed.** A new file was appended to. Its first save timed out but was applied, and another client then moved it. The close succeeded, and left an empty, whole file under the old name.

**Cause.** The Writer had nothing left to save, so the mount took it for an appender. It found no file to join, and made an empty one.

**Fix.** The mount puts all the file's bytes there, as it does if more has been written since, or if nothing was appended.

**Test.** `TestNoEmptyFileStandsInForOneThatWasMovedWhileItsFirstSaveWasInDoubt`.

**Cost.** The bytes are then under both names, because [the save is still not followed through the move](a-save-in-doubt-is-not-followed-through-a-move.md).
