# A failover keeps the mounts' leases

## The problem

A new committer knew which mounts had leases, but not their places, so it recalled everything. All mounts then walked their paths cold at once, and for 10 s none was granted a subtree, since the committer could not date any version.
[Among 4,000 mounts](where-the-time-goes.md) the write p99 stayed over a second for 27 s after one failover.

## Options

| option | verdict |
|---|---|
| Keep the places in the catalog. | Not built. Each grant would be a row in a commit, and wait for it. |
| Let holders keep all, tell each of every recall, and have them report their places over two minutes. | A trial did that, and showed the gain: the median lookup stayed under 35 ms. Polls rose from 0.53 to 0.86 an operation, and it was unsafe for subtrees. It also shows a confined token every path that moves, and for those minutes any dead mount holds up every move. |
| Have holders report hashes of their places. | Not built. A server cannot check a token's rights on a hash, and the committer would need a second table. |
| Drop all, ask for the same places at once, and read them again. | Not built. It trusts nothing new, but costs the servers half a million lookups in a second, and loses the answers in subtrees. |
| **Ask for the places again before acknowledging the recall.** | Chosen. |

The committer already held back every write that could break a place of a mount, until that acknowledged the recall of `/`. And a poll could already say "heard, but not yet obeyed", for `--kernel-names`.
So the report is an ordinary request for places, which servers of the last release screen and pass on too. The committer gained one number in a notice, and no table. A mount makes three polls, where it made two.

Places are granted one by one under the table's mutex, so their number is bounded: 524,288 in all, which is 131 for each of 4,000 mounts, the last used first. We did not try other bounds.

### When a mount may not keep anything

The lease's row alone does not prove that every write has waited for it.

| case | what shows it |
|---|---|
| A recovery takes the tree back, and the row with it. | The mount has been told of no version from the last epoch that committed. A recovery is such an epoch. |
| An epoch could not read the rows, waited a term, and left them. | The same. |
| The lease lapsed, the mount was given another, and that notice was lost. | The poll names another lease. |

We first meant to compare the numbers of epochs. But an epoch that commits nothing would then empty the caches of a tree that is only read, and notices already had a published version.

We first waited for the kernel's names only where a place was refused. That misses a place which the mount gave up just before, and of which the new committer knows nothing. So with `--kernel-names` the acknowledgement waits for all of them, for up to a second, as it did before.

## Subtrees

The new committer dates versions by the catalog's checkpoints, and by the highest quiet in any row. A wrong date changes only how soon a subtree is granted.

A mount that has died still holds up every change of a directory for 4 s, and [now only once](bugs/a-dead-mount-outlived-repeated-failovers.md). Three kinds of write waited for it without need, and no longer do:

- one in a directory that was quiet only by another mount's row;
- one that recalled a live mount's subtree;
- one whose blocks the new committer had yet to fetch, since what cannot be read counts as quiet, and as a directory. We found that only because a test of the first kind failed.

## Figures

    coppice bench lab --via ghost --frontends 1200 --rate 6000 --workers 3000 --rtt 4ms --allow-other --servers 5 \
        --entries 100000 --large-run 10000 --warmup 25s --duration 44s --kill-committer --series

That ran in turn on 32 cores, with 451a7321 as the old. The new is a3f30943, which also has the first change of the next section, and the second for moves alone. No answer was wrong.

| three runs each, ms | old | new |
|---|---|---|
| processor time that the host took, s | 276, 68, 2 | 42, 43, 6 |
| median lookup in the 2 s before the failover | 32 to 63, 27 to 35, 26 to 27 | 28, 27, 27 to 36 |
| in the worst of the 5 s from then | 319, 35, 35 | 35, 37, 36 |
| write p99 in the second of the failover | 1,606, 401, 410 | 395, 424, 410 |
| in the worst of the next 5 | 1,729, 406, 455 | 340, 340, 332 |
| write p99 of the second half | 778, 389, 377 | 344, 324, 344 |
| write p99 of the first half | 1,024, 487, 375 | 350, 352, 356 |
| polls an operation | 0.49, 0.49, 0.49 | 0.51, 0.47, 0.50 |
| slowest move by an analyst, through a mount | 1,277, 591, 598 | 525, 317, 416 |

**We expected the old build to collapse each time, and it did so only when its host was busy.** On a busier host it had reached median lookups of 503 to 1,044 ms in three runs of three. With processors to spare, 1,200 ghosts absorb the cold walks.
So these runs show that a failover now leaves no trace after the second in which writes stop, but not how much that is worth near the limit.

4,000 real mounts on separate machines, at 20,000 a second, say more. The committer's power was cut, once for each build:

| | 2802e2b1 | new |
|---|---|---|
| median lookup in each second from the cut, ms; about 33 before | 585, 408, 203, 139, 166 | 302, 59, 46, 180, 86 |
| reads a second at the peak; 94,000 before | 252,000 | 128,000 |

Both builds stalled again 3 to 10 s later, as the new committer's heap grew. So the write p99 of those 70 s was still 1.7 s.

## Fewer reads

We traced each request of each call on 150 ghosts. The slowest writes were those after a recall above their directory: a `LOOKUP` and a `GETATTR` for each of seven directories, and twice that for a rename.

Each row adds to the one above. The runs had `--frontends 150 --rate 750 --workers 375 --servers 3 --entries 30000 --duration 15s --seed 7` and no failover, on five cores of a machine so busy that half of them fell behind.
So only the counts mean anything, and those vary with the runs that analysts happen to take. Each cell has two runs, and a request that took over 4 ms counts as a read.

| change | reads an operation | polls | writes with 12 reads or more | reads of the slowest 1% of writes |
|---|---|---|---|---|
| none | 3.94, 3.68 | 0.54, 0.61 | 8.0%, 7.0% | 25, 20 |
| **A grant covers what was read since a directory on its path last changed.** The committer notes that version in 4,096 slots, by the path's hash. | 4.57, 3.56 | 0.61, 0.54 | 11.9%, 5.4% | 29, 20 |
| **A mount remembers its way beneath a recalled directory,** by that directory's id. When a lookup finds the id, it asks for the way and reads it, side by side. | 3.42, 2.99 | 0.62, 0.54 | 3.0%, 2.1% | 16, 16 |
| The times on the way to the last four writes ride with any request. | 3.37, 3.41 | 0.66, 0.69 | 4.2%, 4.0% | 16, 16 |

The first shows no gain by itself, but the second needs it: what is read beside the poll is older than the grant. The third aimed at 0.2 reads an operation, and showed no gain, in two runs that both fell behind. It costs the servers more directories, so it was removed; it is ce57d406.
In the runs on 32 cores above, reads fell from 3.61, 3.64 and 3.62 to 3.48, 3.41 and 3.51. Polls did not fall, and the floor of 2.2 reads is far off.

We first followed a way only after a move. The traces then showed as many cold writes at the same path, which we put down to guarded deletes that recall a busy run and are refused.

What is left are first walks: a task's `mkdir`, its first file if another mount made the directory, and a look at another's newest file. Together the first two are over 1% of writes, so they set the p99.

| option | verdict |
|---|---|
| Ask for a large directory at its first lookup. | Not built. It makes more mounts hold each run, so that more moves wait for a dead one, and all who work in that run walk cold meanwhile. |
| Keep large directories longer before giving them up as unused. | Not built. Runs of 45 s on a cluster made as many reads as one of ten minutes, so that is not the cause. |
