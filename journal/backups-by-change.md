# Backups whose cost follows the change, and a follower

## The problem

Each backup read all metadata, and asked its place about every chunk. Each prune listed the whole place once for every 16 million objects.
By measured rates, at the lab's load:

| | 6 weeks | 1 year | 10 years |
|---|---|---|---|
| a backup, at 3,000 chunks a second | 1.6 days | 14 days | 135 days |
| a prune, at 100,000 keys listed a second | 2 days | 170 days | 46 years |

## How a backup learns what has changed

Only the last option was built. The others were argued.

| option | verdict |
|---|---|
| Follow the log, and copy what commits name. Prune by the collector's lists of the dead. | This was the plan. But the log and the lists last as long as history, a day by default, so a daily or weekly backup would miss some and need a second mechanism. It reads 5.8 million commits a day, and copies scratch files that live for seconds. Worst, a miscount in the collector would delete from the backup too. |
| Take every block that is older than the last backup for known. | Wrong: a restore from history, or a name for a past version, brings back old blocks whose chunks no backup has. It also gives no dead chunks. |
| Diff the two trees by path. | A moved directory costs its size, and a removed one may have another holder. |
| List the young chunks. | A listing that lags would leave a hole in silence. |
| **Reference counts of the backup's own,** in its place. | Chosen. It is the collector's package on other roots, so it is exact for any time between backups, and owes nothing to the collector's table. |

The table is copy-on-write, so it also became the list of objects: each backup has a whole one, and stores only the difference. A chain of lists of differences would have needed merging
at each prune. The price is that backups share the index, so its packs have two copies. A prune is then a diff of two B+trees.

The walk that names damage stayed, and new nodes are read twice, once for it and once to be counted. One pass would have put 256 goroutines behind one lock that waits for the store.

Three things had to be added because the walk no longer reads everything:

- **Compacted packs.** Their blocks are old, so nothing would have checked them, and the prune then deletes the good originals. They are checked against the sums of hashes in the counts.
- **The scrub** is all that finds a lost object. [Two earlier shortcuts](bugs/a-backup-asks-about-every-chunk.md) had none.
- **The prune's check** asks only about objects that a kept backup does not share with a deleted one. If a shared one is missing, the deleted backup was no better.

Any doubt leads to a full backup, which is the same code on an empty index. So while a tree is damaged every backup is a full one, a follower's too. Counting around damage was not built.

## How a follower lives with the collector

| option | verdict |
|---|---|
| The lease of a single backup | It aborts the collection under way, so one that takes over a minute would never end. |
| No lease, and try again if an object has gone | Fine with a day of history, but a first backup of days might never end. |
| A pin | It keeps blocks, and not objects: compaction moves them. |
| **Deletes wait for the leases that exist when they are decided** | Chosen. It is a grace period, as in read-copy-update: three calls in the collector. |

The follower first pruned between its backups, on paper. But to drop a daily backup of the lab is 15 million deletes, half an hour or more in which the copy would fall behind. Keeping a backup every
10 minutes for the whole week would make each prune small, and each candidate would cost a lookup in 1,000 indexes. So the prune runs beside the backups, which one process can order with a lock.
