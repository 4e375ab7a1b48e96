# `trash restore --from` left another file's bytes at a path

**Found by** an independent test of restores.

**How it showed.** A job rotated two files within a directory, which was then removed whole. The restore exited 0, and a path had the bytes of another file.

**Cause.** Only what had come into such a directory from outside was sent home. That was done last, so a directory could be split, or a place called taken that ended free.

**Fix.** Every entry that was moved is sent home. Items and strays are ordered together (`client/restoreorder.go`): each waits for what belongs above its place, and for what is in its way.
If a former name has a newer entry, or two entries were swapped, the restore names that and exits 4, since it replaces nothing.

**Test.** `clustertest.TestARestoreToAVersionUndoesRenamesWithinWhatWentWhole` and `TestARestoreToAVersionAfterRandomMovesIsWholeOrFails`. Of 1,500 seeds of the latter, 1,365 came back whole, 135 failed aloud, and none was wrong.

**Cost.** One commit for each rename that is undone.
