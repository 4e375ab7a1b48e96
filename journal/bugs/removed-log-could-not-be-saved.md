# A removed log of some megabytes could not be saved to the trash

**How it showed.** The save was refused for good as "too fragmented", and `close` gave `EINVAL`.

**Cause.** The Writer sent what had been saved before as one copied range, and a write may copy only 4 MiB of inline bytes or 40,000 extents.

**Fix.** A patch to the trash can start from a whole file at a version, which is linked in by reference as a `Copy` is. Its size no longer matters.

**Test.** `TestARemovedLogOfSomeMegabytesIsSavedToTheTrash`, `TestWhatIsSavedToTheTrashOutlivesTheCollectionOfItsBase`, and `TestAPatchToTheTrashStartsOnlyFromWhatIsTheSendersToUse` for the rights.

**Cost.** A new field in `Patch`, and the change "to the trash" has edits in the log. If the base is not checkpointed yet, the save takes one more commit and a pack.
