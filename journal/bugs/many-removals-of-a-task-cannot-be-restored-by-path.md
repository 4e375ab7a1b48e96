# A task's removals of over 10,000 names could not be restored by path

**Found by** the author of [the fix for fewer removals](large-tasks-removal-cannot-be-restored-by-path.md), who left a marked scenario.

**How it showed.** A task removed 10,100 files. `coppice trash restore` of one said to restore the directory first, whose place was taken.

**Cause.** So many removals are made in the draft, and their items have its path. By their own paths the files are only within the item of the former directory, and an item could only come back whole.

**Fix.** A restore may name a part of an item, as `ID/lane/reads`. That is cloned, and the item stays. A restore by path does so if the last thing to take the path was the replacement of a directory above it.
That also serves for what `restore --from` or `cp --replace` has taken. An older server refuses such an id, where it would have ignored a new field and restored the whole directory.

| rejected | why |
|---|---|
| Remove the names after the swap, in several writes. | The task would not be one version. |
| Copy the file from the version before the swap. | The history lasts a day, and the trash a week. |
| Restore the directory aside, copy from it, and remove it again. | It needs room under the quota, and the item would lose its path. |
| Do the same for a directory that was removed. | To make its parents would take the place that the rest needs. |

**Test.** `workspace.TestMoreRemovalsThanOneWriteTakesAreRestoredByTheirPaths`, and a case of `recovery.TestCopiesFromALostCheckpointAreMadeAgain`.
