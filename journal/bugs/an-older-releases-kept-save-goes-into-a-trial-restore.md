# An older release's kept save went into a trial restore

**Found by** a reading of [the first fix](a-kept-save-goes-into-a-trial-restore.md), and then shown on real processes.

**How it showed.** A mount of format 6 had kept an append. A new mount of a trial restore, on the same spool, sent it there and deleted it. The live tree never got it.

**Cause.** Such a record has only the id that a tree shares with its restores, and that was taken to fit them all.

**Fix.** The hello says whether this release has restored the tree. There such a save needs `coppice resave`, and the note of a close is left alone.
A tree that the older release restored still takes both, since it may have been the live tree for years.

**Test.** `TestAKeptSaveIsNotSentToARestoreOfItsTreeUnasked`.
