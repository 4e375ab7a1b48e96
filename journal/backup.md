# Backups

There was no way to back a tree up. A plain copy of a bucket in use lacks what was written, moved or collected during the copy,
as the check in `recover` shows ([stop-marker.md](stop-marker.md)).

## What to copy

Only the last option was built. The others were only argued.

| option | |
|---|---|
| Read the files through the SDK, and write a new tree. | Versions and clones would no longer share blocks, and the copy could not repair the original, whose keys differ. |
| Copy all that the catalog keeps, history too. | `recover` could start from it as it is. But a day of history is millions of commits, and every backup would copy them. |
| Copy objects under their own keys, and close the copy with one commit. | That commit moves the horizon to the newest checkpoint and ends the leases. `fsck`'s walk, run on the state after it, then names just the commits and chunks that are needed. |

Every pack in the catalog is copied, even if only history uses it. Leaving those out would mean removing their rows, with no bound on how many.

## Holding the source still

A pin keeps a version's blocks, but not its objects: compaction moves blocks, and old packs of the catalog are freed whatever is pinned.
So a backup holds collection off, by [a lease of its own](bugs/backups-share-the-operators-switch.md). The price is that the bucket grows meanwhile.
It lets go [before it asks about old chunks](bugs/daily-backups-kept-collection-off.md).

## Measured

One run, on real processes and three `hostile` stores, on a busy shared machine, so the times are rough. `lab` ran at 5,000 operations a second,
with 30 s of history. It had no wrong answer, and its writes' p99 was 210 ms.

| step | |
|---|---|
| first backup | 1,175 objects, 139 MiB, in 16 s and 345 MiB of memory |
| second, straight after | 22 MiB copied of 151, in 17 s |
| prune to one, with the source deleted | 650 objects deleted |
| restore into an empty bucket | 3.7 s |
| `fsck --data` | no damage, nor any after a collection |
| `ls -lR` against that of the version in the source | all 366,440 entries equal; a 40 MB file that only a name kept has the same bytes |

Most of those objects are commits: `lab` names a version each second, and a name keeps its tail until it has been written out. Nothing larger has been tried.
