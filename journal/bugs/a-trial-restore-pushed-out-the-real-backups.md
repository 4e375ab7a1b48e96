# The backups of a trial restore pushed out those of the real tree

**How it showed.** A backup was restored as a trial, and the trial cluster backed up to the same place. `prune --keep` counted its backups and deleted the real tree's.
`backup restore` then took the trial's, which was the newest, and the work done since the trial began was not in it.

**Cause.** A place takes one tree, but a restored tree keeps the ID of the original.

**Fix.** A manifest says which backup its tree was restored from, if any. A backup refuses a place whose manifests differ from its own in that, and a prune refuses a place that has both kinds.

**Test.** `backup.TestATrialRestoreDoesNotPushOutTheBackupsOfTheRealTree` and `TestAPruneRefusesAPlaceThatATreeSharesWithItsRestoredCopy`.

**Cost.** A manifest has one more field, and a backup first reads them all. After a real restore the backups need a new place, and the first copies everything.
So do those of a tree that was restored before this change, since its earlier manifests lack the field.

**Weighed.** A restored tree could be let in if it came from the newest backup. But a trial usually does, and the real tree would then be the one refused.
Keeping `--keep` of each kind would leave `backup restore` to choose between them.

**Limits.** Two trees that were restored from the same backup are not told apart, if both are given the same new place.
