# Two old disks lost writes in silence

**Found by** a reading of the project's own exceptions, and shown by an independent test of the operator's tools.

**How it showed.** One member was down for a while, and the other two then came back with disks from a snapshot. The cluster served the older tree, took writes, and said "All is well".

**Cause.** The members take the newest of their disks for the truth. Nobody looked in the bucket, which had every later commit.

**Fix.** A group that is formed on the word of disks, or of an operator, starts a new *lineage*. Each server then looks in the bucket before it reads or swings the root (`engine/rollback`).
It stops for good if it finds one of these, and a root that it reads afterwards still lacks it. `status` then asks for `recover`, which brings the writes back.

- The record of an epoch that the register has not given out.
- A commit which says that the root had reached a later version. Format 7 adds that to each commit. Before, only its checkpoint said so, up to 20 s later.

It lists, and also asks by name, since a listing may lag and the objects just after an old root may have been collected.
This also covers the old disk of a lone member, and a wrong `member vouch`.

**Rejected.**

| option | why not |
|---|---|
| Stop at any commit beyond the root. | An ordinary crash leaves up to 97 of those. |
| Go on from the commits that are found. | An answer would then rest on a listing. `recover` does that, after it has waited for the log to stand still. |
| Look at each take-over. | Every failover would wait for the store, and reads would not be guarded. |
| Look only when a server starts. | The third member may have been running all along, cut off, and may become the committer. |
| Seek commits only in the root's own epoch. | That was the first version. An independent test then showed that `relocate`, which raises the epoch, hid the old disks. |
| Stop even if the newest commit is dated after the proof. | The first version did. An independent test showed that it stopped a tree which had gone on from an old disk under the last release. `recover` then took the abandoned branch. |
| Take any commit of a later epoch as proof. | A backup ends with one, and an operator may copy a backup's objects back. |

Disks that lack only the very last batch [get that back](old-disks-that-lack-one-batch-serve-an-older-tree.md).

**Left,** and [mended later](guard-misses-a-branch-in-the-parents-epoch.md). Nothing is noticed while the store hides all the later commits. That was seen on the hostile store, with disks that were put back a second after the last write, and lacked only two.
To wait out the store's delay would slow every cold start, and still rest on time. A later look would come after the fork, when `recover` could no longer tell which side to take.

**Tests.** `TestMembersWithOldDisksDoNotServeAnOlderTree` in `server`, those of `engine/rollback`, and `TestTheLineageChangesOnlyWhenAGroupRestsOnDisks` in `register`.

**Cost.** A byte in each commit. About a dozen requests, side by side, when a server starts or a majority has restarted. After that writes wait until the store has answered, and reads for 3 s at most.
