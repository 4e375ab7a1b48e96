# A restore opened a private directory once the history had passed

**Found by** an independent test of restores.

**How it showed.** A file was removed from a subdirectory of mode 0700. Its run was then removed, and cloned anew from a template. A day later `trash restore` of the subdirectory put the file into one of 0755, and exited 0.
A reading showed the same if the run had been moved away. And `--from` put a file that had been moved out of a private directory into a more open successor of that.

**Cause.** This was the fourth leak of its kind, and the rule was the wrong way round: an item came back unless its former directory was known to have been private. The trash was not searched for directories within the restored path, and one that was moved away is not there at all.

**Fix.** A former directory of which nothing is known counts as private to the item's owner, as it already did when it had to be made again. So the item comes back without the rights of its group and of others, and the command names its former mode. Before that, the trash is searched for the directory.
With `--from`, all that has arrived since that version is compared, also for entries that are moved on from within an item.

Two kinds of directory pass, since they have only come back: one that this restore has made, and one that the history shows to have been put there with an older time, by no clone or move, while the trash has no other from that place.

An independent test of the fix found two gaps. A restore by id shut its item in silence, so `RestoreItem` now tells the command, the console and Python.
And a parent that had been restored vouched for a directory that had been replaced within it, so the nearest arrival counts, and not the newest.

**Rejected.**

| option | why not |
|---|---|
| Only search the trash. | That mends the case that was found, and not a run that was moved away. |
| Refuse in doubt. | That was built first. `TestALostDirectoryStopsNoOtherWriteAndComesBackWhole` then failed: to move a directory away, make it again and restore a file is plain use, and worked in the last release. |
| Shut items in every doubt. | The command's own advice is to restore a directory first, or to run it again. That would change modes after a day. |
| Ask the catalog, which records restores. | It has no row for an empty directory, and no call reads those rows. |

**Tests.** `TestARestoreOpensNothingOnceTheHistoryHasPassed` and `TestARestoreToAVersionMovesNothingIntoAMoreOpenDirectory`, in `client/clustertest`.

**Cost.** Once the history has passed, items of an open directory are shut too if that was moved away, or was implied by S3 keys, and has been made again. So are those of one that was restored over a day ago. A restore to a new path keeps their modes.
Each directory in doubt takes a search of the trash.

**Left.** A directory that was copied from an old version, or restored from another path, within the history, passes for a restored one if its forerunner was moved away before the history begins.
