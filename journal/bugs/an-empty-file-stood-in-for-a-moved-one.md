# An empty file stood in for a moved one

**How it showed.** A new file was appended to. Its first save timed out but was applied, and another client then moved it. The close succeeded, and left an empty, whole file under the old name.

**Cause.** The Writer had nothing left to save, so the mount took it for an appender. It found no file to join, and made an empty one.

**Fix.** The mount [follows the move](a-save-in-doubt-is-not-followed-through-a-move.md). If the file was replaced instead, its close [adds it to the trash as a whole item](a-file-replaced-in-doubt-stays-unfinished.md).
At first the mount put all its bytes under the name, if that was free again.

**Tests.** `TestNoEmptyFileStandsInForOneThatWasMovedWhileItsFirstSaveWasInDoubt` and `TestNoEmptyFileStandsInForOneThatWasReplacedWhileItsFirstSaveWasInDoubt`.
`TestNoEmptyFileStandsInForOneThatWasReplacedWhileALaterSaveWasInDoubt` is for a later save.
