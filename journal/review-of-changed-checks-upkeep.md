# Review of the changed checks: upkeep

An independent review of the changes since 2802e2b1 to collection, backups, recovery, the version cache and restores.

| check | change | verdict |
|---|---|---|
| `TestTheVersionCacheHoldsManySmallVersionsOrAFewLargeOnes` | Its successor bounds the versions by weight. | Sound. The old one demanded the bug: four versions of any size. |
| `TestCopiesOfOldVersionsTakeNoLeasesBeyondTheLimit` | It reaches the limit with refused writes, since one write now takes one lease. | As strict. |
| `TestExpirySparesAnUploadWhileItsLeaseLasts` | It has two more cases. | Stricter. |

The new tests of `maintenance` and of the version cache passed three times under `-race`, on three cores of an overloaded machine.

## What broke

- [A second restore deleted the commits of a live tree.](bugs/a-second-restore-deleted-a-live-trees-commits.md) The first mend made both runs fail if the slow one copied another commit; real processes showed that, and the test did not.
- [An audit passed over the rows of an earlier release.](bugs/an-audit-passed-over-an-earlier-releases-rows.md)

## What held, on real processes

- 88 entries (empty, tiny, small, sparse, links, empty directories, and bytes beside a chunk) were removed through a mount and restored, three times.
  They compared equal, and `fsck --data` was clean, after collection, a killed member, `recover` and `backup restore`.
- `gc --audit` exited with 0 at each of those stages, where nothing was discarded. After a discard in the restored tree it succeeded, and no object had the bytes.
- A tree of 2802e2b1 with discards and counts stayed whole through collection, `recover` and `backup restore`. The audit named the leases that `put -r` had left, and succeeded once they had gone.
- With the mend, the audit named the catalog for ten minutes, and then succeeded with nothing left.
- A follower pruned a place that had filled up, and went on. The file came back right from each of the 25 backups that were then listed.

The version cache was read, but not put under load.
