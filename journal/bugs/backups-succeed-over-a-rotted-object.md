# A full backup, and the prune after it, passed an object that had rotted

**Found by** an independent test of the operator's tools.

**How it showed.** One chunk rotted in the place. `backup --full` and `prune --keep 1` exited 0, and the backup could not be restored.

**Cause.** Both judged an object by its size. Only the scrub read any, once in 30 days. When it found one that the tree had lost too, the next backup forgot that, and was complete again.

**Fix.** `--full` reads every object back, after it has let collection go on. A prune reads each object that the oldest kept backup does not share with all that it replaces: only there can it destroy a good backup for a bad one.
The head of the index names the objects that are bad in both places, and each backup reads those first. That is one optional field of JSON, which older releases pass over. A single backup also reads at least four chunks and four packs.

**Rejected.** Reading all in every backup, or in each that is full by itself: a follower of a damaged tree takes only full ones, and would read 2 PB each time. Comparing the listing's dates or ETags: rot changes neither.

**Left.** A routine backup still finds rot only when its scrub comes to it. A follower's prune fails, and says why, while an object that only its older backups have is bad.

**Tests.** `TestABackupThatReadsAllBackReplacesWhatHasRotted`, `TestAPruneDeletesNothingIfWhatItKeepsHasRotted`, `TestNoBackupIsCompleteWhileAnObjectIsBadInTheTreeAndThePlace`.

**Cost.** `--full` reads the whole place. Prunes read each new object about once, and a pack twice.
