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

## What a backup vouches for

As first built, a backup exited 0 for up to a month after its place had lost one object, and could not be restored. At 0fba283 the next backup mended that.

The two aims cannot both hold. Take two places that differ only in that one has lost the object X. A backup whose work follows the change has answers about few objects, so for most X it gets the same answers
from both, and does the same in both. It succeeds in the sound one, and so in the other. A store tells of nothing by itself, and a listing tells of 1,000 objects, so a backup that vouches for N needs N/1,000 requests.

| option | verdict |
|---|---|
| A plain backup is a full one, as before | A request for each object, and all metadata read: 14 days after a year of the lab. |
| **A plain backup lists the place beside its index,** and asks about what the listing lacks | Chosen. It is at that bound, but for the reads of the index. It was once rejected for needing sorted keys; the index now has them. It trusts a listing after `--settle`, as prunes do. |
| A follower does so too | It would fall behind once a listing takes minutes. It lists 65,536 chunks in each backup, which is all of a small place. `--quick` gives a single backup that bound. |

So safety is the default, and invariant 9 holds for `--follow` and `--quick`. One listing runs at a time: by arithmetic 40,000 keys a second, or 7 hours for a billion objects. That was not measured.
`TestTheNextBackupCopiesAgainAnyOneObjectThatItsPlaceHasLost` failed before. An object that rots and keeps its size still waits for the scrub; 0fba283 never found one.

One difference stays. 0fba283 exited 10 for damage in the tree to a pack that its place had a good copy of. Now that pack is not read, and the backup is whole and says so. `TestBackupRepairAndRestore` reads the file back from it.

## How a follower lives with the collector

| option | verdict |
|---|---|
| The lease of a single backup | It aborts the collection under way, so one that takes over a minute would never end. |
| No lease, and try again if an object has gone | Fine with a day of history, but a first backup of days might never end. |
| A pin | It keeps blocks, and not objects: compaction moves them. |
| **Deletes wait for the leases that exist when they are decided** | Chosen. It is a grace period, as in read-copy-update: three calls in the collector. |

The follower first pruned between its backups, on paper. But to drop a daily backup of the lab is 15 million deletes, half an hour or more in which the copy would fall behind. Keeping a backup every
10 minutes for the whole week would make each prune small, and each candidate would cost a lookup in 1,000 indexes. So the prune runs beside the backups, which one process can order with a lock.

## Results

All are single runs on the `hostile` store, on three cores of a shared machine.

**Equal churn, ages 100 times apart** (`TestABackupAndAPruneCostTheSameInATreeAHundredTimesAsOld -large`, simulated time). Each row is the sum of four, with 10,000 new files and five checkpoints before each.
The times include the waits of `--settle`: 120 s of the backups', and 720 s of the prunes'.

| | checkpoints | requests | time | bytes moved | bytes allocated |
|---|---|---|---|---|---|
| backups | 200 | 10,547 | 162 s | 46 MB | 226 MB |
| | 20,000 | 11,494 | 164 s | 80 MB | 309 MB |
| prunes | 200 | 2,426 | 730 s | 1.2 MB | 14 MB |
| | 20,000 | 2,673 | 732 s | 5.2 MB | 36 MB |

So a prune's allocation misses the aim of a factor of 2, by 5 MB a prune. Peak memory was not measured here.

The first try had a hundredth of that churn, and missed it widely: backups took 1,071 and 3,015 requests, and allocated 14 and 94 MB; prunes took 314 and 775. The larger tree had 194 new packs to copy where the smaller had 80,
and 307 reads of the index against 45. The likely causes are that the catalog's packs outlive a renewal, which takes longer there, and that each save renews at least 16 leaves. Both are bounded for each checkpoint and each backup, but no third size was run to show it.
Reading neighbouring nodes by one request brought the larger tree's backups to 2,538 requests by itself, and its prunes to 464, for five times the prunes' bytes.

**The loss of everything.** Three servers had 30 s of history and trash, `bench lab` ran at 3,000 operations a second, and a follower with default flags copied to a second store. A server was killed every 80 s,
and the follower once, just before a backup would have ended. After 290 s the store and all servers were killed, and their disks deleted.

| | |
|---|---|
| the age of the restored version | 159 s; at the worst moment of the run it would have been 197 s |
| the restore | 43 s, of which 30 are `--settle`; 1,953 objects, 193 MiB, 231,126 files |
| `fsck --data`, of the tree and all its names | no damage |
| seven names whose contents had been recorded | all equal |
| `backup get` of a directory of 7 files | 1 s |
| the follower | 642 MiB at most; 9 s of CPU in 160 s |

A backup took a minute: 8 s for the store to show the newest commit, 30 s of waiting for other processes' prunes, and 20 s of work. In an earlier run, collections that met one took 70 s where they took 20.
The 30 s could be spared by a follower that kept its marker between backups. That was not built.

**The random test** (`TestRandomHistoriesOfBackups`) mixes clones, names of past versions, restores from history, the trash, compaction, both kinds of lease, a follower, prunes and kills, with shrunken limits. It passed 16 seeds.
It fails at once if the collector does not wait for followers. `TestAFollowersPruneSparesWhatItsNextBackupNeeds` fails without either half of the follower's lock.

## Wrong guesses

- That the random test restored from history. Every such copy was refused, since its world has no server to prepare the source, and refusals are allowed there. A scripted test of the same step showed it.
- That skipping known subtrees was enough. The walk still read every node of the catalog, one at a time.

## Not built

One process copies everything, and reads each pack twice. The lab's peak of 1 GB/s of chunks may need the copying divided among machines; its rate was not measured.
