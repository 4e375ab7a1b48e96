# A replaced file was whole in the trash, with half of another's edit

**How it showed.** In review. One mount had a file open, and another changed some of its bytes in place and did not close it. A third client replaced the file.
The first mount's close then added it to the trash as a whole item, with the unfinished edit.

**Cause.** [That close](a-replaced-file-stays-unfinished-in-the-trash.md) knew of other writers only by a change of length.

**Fix.** The item is a copy of the file in one version, and that version counts the file's writers. An entry now tells the count, as `writers`.
The item is made only if the mount's own mark is the only one in it, so the file would have been whole had it been closed then. A writer who had finished by then is no longer in the way.
None is made if a lock has brought the descriptor to a file that it has not saved, which does not count its mark.
Nor is one made if the mount's mark was lost and a look then found no dead writer: somebody has resumed or finished the file, so its one writer is another.
If the other has died too, or the look comes before the mount learns of its loss, [the entry's stamp](a-lost-mark-takes-a-later-dead-writers-place.md) tells.

**Test.** `TestAReplacedFileThatAnotherChangedInPlaceIsWholeInTheTrashOnlyIfThatOneHadFinished`, `TestAReplacedFileThatALockHasBroughtIsNotWholeInTheTrash` and `TestAReplacedFileThatAnotherHadResumedIsNotWholeInTheTrash`.

**Cost.** `api.Entry` has a new field, and such a close makes one more read. An older server does not tell the count, so the file then stays unfinished in the trash.
So it does if another writer had only marked it, or finished it after the mount's last look.

**What was rejected.** An entry's stamps, and what a save says of unseen changes, also tell of the mount's own renames and marks. Neither says whether the other has finished.
