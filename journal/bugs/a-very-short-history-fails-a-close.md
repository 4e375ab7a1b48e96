# With a history of seconds, the close of a moved or removed file fails

**How it showed.** With `--history 2s`, a file was removed while it was being written. Its save to the trash failed as expired. And a file that had no live mark,
since it had not been written yet, was moved, and its close gave `ESTALE`. Either way the close says so, and the unsaved bytes are kept on the machine. With 12 s the save to the trash worked.

**Cause.** A mount looks for each open file every 5 s. It finds a move in the history, and makes an item in the trash from the last version that it saw, which it pins up to 3 s after it finds the file gone.
So the history has to last some 10 s, and as long as any outage of the mount. Only a live mark [leads to a file without it](an-open-file-was-lost-when-its-move-left-the-history.md).

**Fix.** None.

**Tried.** With the pin taken at once, two of four removals were saved. In the others the version had gone before the mount learnt of the removal.

**Argued, not built.** A pin or a mark for every open file would cost writes for as long as any is open, and end with the lease in an outage.

**Test.** `mount.TestARemovedFileIsSavedToTheTrashThoughItsLastSaveHasLeftTheHistory` and `TestAnUnmarkedFileFollowsAMoveThatHasLeftTheHistory` are expected to fail.

**A replaced file** with nothing left to save is [made whole in the trash](a-replaced-file-stays-unfinished-in-the-trash.md) from such a version too. Its close failed if that had gone, though the trash had every byte.
It now succeeds, and the mount logs a warning (`TestTheCloseOfAReplacedFileSucceedsThoughItsLastSaveHasLeftTheHistory`).
The item stays unfinished, so `TestAReplacedFileIsWholeInTheTrashThoughItsLastSaveHasLeftTheHistory` is expected to fail.

**A read, too,** could fail as expired. That is [mended](a-read-expired-before-its-pin.md), by means that do not help here: in both tests the path no longer leads to the file.
