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

## The procedures, carried out from the page

Someone who had not written them followed the procedures of [setup.md](../docs/operate/setup.md), with three servers, keys and four `hostile` stores as processes on one machine.
History was 20 s and the trash 40 s, so that collection was always at work. Four writers put files of up to 470 KB, and removed a third of them.

| procedure | outcome |
|---|---|
| Two backups, each followed by a prune. | As written. A prune takes three minutes, nearly all of it waiting. |
| A repair of a flipped chunk, a deleted chunk, a flipped pack and a deleted pack. | One run mended all 104 findings. All 15,877 acknowledged files matched. |
| A damaged file. | Removed, and emptied from the trash. The page had left the second step out. |
| A damaged directory, before and after a restart. | `discard` kept all 600 files before. Afterwards it lost the 64 that it said, and collection resumed. |
| A damaged block that the tail changes, with all servers killed. | They started, and the write came back with the good copy. The other way, by `discard`, was not tried. |
| Moving the store to another endpoint and bucket. | As written. All 22,366 files matched. |
| A last backup, all servers killed, and a restore at once. | `backup list` did not show that backup yet. The restore, [as mended](bugs/a-restore-passed-over-the-newest-backup.md), took it. All 22,367 files matched. |
| A backup begun during a prune. | The backup failed and said why, and the prune went on. |
| A backup after three old chunks had been deleted from its place, and a restore of it. | All 37,765 files matched. |

No write failed. The backups of the first row were taken before they learnt to [let collection go on](bugs/daily-backups-kept-collection-off.md), and the others after.
