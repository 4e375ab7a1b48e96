# `trash restore --from` missed the renames in an archived directory

**Found by** an independent test of the fixes to restores.

**How it showed.** Two samples in a lane swapped names. The lane was moved into `old`, which was removed whole. The restore exited 0, and each sample had the other's bytes.
Reading found a sibling: a file that had gone into a new directory, and with that into another, was left in the trash without a word.

**Cause.** Both searches looked only at moves whose target lay in the item at the time, and not at what an arriving directory had brought along.

**Fix.** One function, `arrivalsIn`, serves both, and asks the same of each directory that is moved.

**Test.** Two rows of `clustertest.TestARestoreToAVersionUndoesRenamesWithinWhatWentWhole`, and `TestARestoreToAVersionNamesWhatNewDirectoriesHavePassedOn`.
The random test had always removed the whole top, into which nothing ever arrives. Half of its seeds now remove the children first. 1,200 seeds of 12 steps were whole, or failed aloud.
