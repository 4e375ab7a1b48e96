# Collection by reference counts

All figures are from four cores of a shared machine, on the `hostile` store, and each is one run unless it says otherwise.

## The problem

The collector traced. Young generations were cheap, but old garbage could be found only by tracing everything after it, and a lab
of 2 PB deletes old data all the time. [The first study of age](age.md) missed how bad that was: it ran the days so fast that each
had a few checkpoints, and the cost follows the checkpoints. At the lab's pace there were 21,600 a day. With that share restored,
three runs gave the same straight lines, and arithmetic the rest:

| | for each day of age | 6 weeks | 1 year | 10 years |
|---|---|---|---|---|
| the memory of a trace | 120 MB | 5 GB | 44 GB | 440 GB |
| its progress record, stored every minute | 50 MB | 2 GB | 18 GB | 180 GB |
| one trace | 95 s | 1.1 h | 10 h | 4 days |
| a full collection, which traced again for each 16 million chunks | | 18 h | 55 days | 15 years |

## Options

| option | verdict |
|---|---|
| Birth times and dead lists, as in ZFS | Right for a line of versions. A clone, a restore or a copied range of any subtree breaks the line. |
| Diffs of checkpoints | They cannot tell whether a removed subtree has another holder. |
| Liveness for each pack | It takes counts to keep it up, and chunks are in no pack. |
| Merging a pack's spans once the trace has passed it | Measured: a tenth of the memory, and the same law. |
| One trace that spills sorted runs, or a trace divided among servers | Linear at best: days for each collection. |
| **Counts that the collector keeps, late and in batches** | Chosen. The committer and the tree's format do not change. A prototype kept just what a trace keeps in 60 random histories, and after 400 model days read 159 nodes where the trace read 175,529. |

## Which counts to store

The prototype stored only counts above one, and took any old object that it met for counted. Even so it had 409,000 rows for 1.5 million
files, 1,400 more for each kept name, since a copied leaf shares all that it refers to. So sharing was not rare, and the size of the table was the main risk.

That inference from age is also where its omissions would have bitten: a chunk whose lease outlasts several collections, a named tree that is
committed with an old number, the trash's nodes from after the horizon. Each needs a rule, and a wrong rule deletes data in silence.
So **the table has every live object.** That was decided by argument, and the sparse form was not built again. It buys:

- A table that is a pure function of the roots, so a trace can be compared with it count by count.
- A count that would fall below zero is seen, and stops deletion.
- A chunk whose PUT lands late is found by a listing and a lookup, with no trace.
- Compaction needs no trace either. It used a second one, from the oldest sparse pack on, only to learn the hashes of the live blocks.

The blocks in 16 KiB of a pack share one row, with a gap and a length for each, and one sum of their hashes. A count above one
is one more byte, so a name costs no rows. A chunk has a row, keyed by its lease's number and 8 bytes of its hash.

| measured | live objects | the table's packs, with their garbage |
|---|---|---|
| 10 million files, of which 9 million have bodies of one length, which compress well | 1 million chunks, 180,000 nodes | 16 MiB, beside 1,641 MiB of other packs |
| `bench age`, day 7, before old data is freed | 540,000 chunks, of which the last day's are not counted yet | 12 MiB of 187 |
| the same, day 11, with a day's lists of the dead | about the same | 27 MiB of 294 |

So allow 30 to 60 bytes of bucket for each live chunk. For 2 PB in chunks of 4 MiB that is 15 to 30 GB, of which no collection reads much.

## The rest of the design

- **The table is a B+tree in packs of its own,** freed by renewal as the catalog's are. In the catalog, its rows would go through the committer and every server's
  replay. Sorted runs with merges would write less, but need a second storage engine. Its packs have no rows, so backups pass them by.
- **The queues are rows of the table.** So the first count of an old tree, an ordinary collection and a huge delete are one loop, which can stop anywhere.
- **A dead node stays in the table until it has been read.** Otherwise its pack could go while a delete is spread over collections.
- **A new node that cannot be read** rolls the table back to its last whole state. To void it was simpler, but one bad read would then cost days.
- **`discard` does not void the counts at once.** History, or a name, still holds the damaged block, so a new count could not end, while the old one is right
  and keeps what the block refers to. They are voided when that block dies and cannot be read. A recovery and a restore void them at once.
- **A full bucket with no counts** may have no room for a table. Marking windows of chunks in memory would have brought the square law back. But nodes
  are read newest first, so all counts above the head of the queue are final: the collector frees by them and forgets them, in one pass. Its memory is then the
  references from young nodes to old objects. Nothing bounds those, so beyond 16,384 nodes the table goes to unlinked temporary files, as a dry run's does. The pass does not outlast a restart. A copy whose tenants straddle two such stages waits for a stored table.

## The audit

The plain audit builds a second table and compares. It would hold its roots, and so all garbage, for the days that it takes. Instead each
object gets a weight by hashing, and the audit checks that the counts and the references have the same weighted sum. It needs one number
and a cursor, which each change behind the cursor adjusts, so it takes turns with collections. The price is that it cannot say which count is wrong.
It shares the decoding of references with the counter, so a kind of reference that both overlook is for `fsck` and the tests that read back to find.

The routine audit runs on the collector's server. `fsck` runs the same audit on whichever server it is sent to, on the stored table, but cannot
adjust for collections: after three tries that one has disturbed it gives up, and says `counts_checked: false`.

## Results

**Equal churn, ages 100 times apart** (`TestACollectionCostsTheSameInATreeAHundredTimesAsOld -large`, simulated time, 24 collections, no audit).
The figures include the committer's work for the collector's commits.

| checkpoints | requests | time | nodes read | bytes moved | bytes allocated |
|---|---|---|---|---|---|
| 200 | 2,394 | 232 s | 767 | 9.7 MB | 77 MB |
| 20,000 | 2,628 | 256 s | 863 | 19.2 MB | 156 MB |

At 10 and 1,000 checkpoints the ratios were 1.19, 1.24, 1.14, 2.04 and 2.43. So bytes and allocation do not stay within a factor of 2 at so small a churn.
The likely cause is that every save of the table or the catalog renews 16 leaves, which a small one does not have. That was not isolated.

**Deleting a run of 10 million files,** a tenth of them with a chunk, with history and trash of 30 s and `--cache 256`. Four collections freed it in 7 min 15 s,
of which 5.5 minutes are the limit of 3,000 deletes a second. Packs went from 1,756 to 143 MiB. The collecting server's live heap was 400 to 555 MiB, against 210 to 315 for the
other two; its peak resident size was 1,629 MiB, against 817 and 1,312. `bench lab` at 4,000 operations a second had a write p99 of 89 ms before, and 80 and 93 ms during; reads 25, 16 and 24 ms.
While that run was loaded, a collection counted 1.7 million new files in 6.5 s.

**`bench age`** now has slow writers, clones, the deletion of old runs, and a checkpoint for each 7,000 files. The old collector (0fba283) was given the same workload:
`--scale 0.003 --days 11 --keep-days 4 --day 30s --trash-days 2 --server-flag=--cache=64`, and `--gc-rate=384`.

| days 9 to 11 | tracing | counts |
|---|---|---|
| nodes read | 138,000 | 37,000 |
| the largest server, MiB | 1,232 | 560 |
| collections; their mean, s | 7; 12.9 | 4; 20.4 |
| garbage chunks at each day's end | 151,000; 111,000; 129,000 | 91,000; 159,000; 174,000 |
| write p99, ms | 104 to 120 | 91 to 99 |

At this age counting is no faster, and it was not shown that garbage levels off. A collection's time here is the 10 s for which the store hides a copy, and the deletes, and a day is only 30 s.
A released daily version frees 84,000 chunks just before each measurement. The old run's first two days had a cheaper collection too, by a second's pause that has since been removed.

**By arithmetic, the lab.** An hour's collection counts 1.25 million new files in about 5 s, and deletes 1.25 million chunks in 7 minutes, at any age.
A whole count goes at 260,000 files a second or more: with 20 million files kept a day, 8 hours after one year and 3.3 days after ten. Nothing is freed during
one. The audit reads as much, in a quarter of the time between collections, so it should take 13 days at ten years. It was not timed at scale.

**Safety.** In the collector's tests, the servers' tests and the simulation, each collection also traces the tree and compares every count.
10,000 new schedules passed (4,500 plain, 2,000 with tiny nodes, 3,500 harsh), and 7,321 of them had a collection that freed data. A planted bug that stops
counts at two was caught by 13 of 41 schedules. One count too many or too few, of a node, a body or a chunk, is caught by the tracer, both audits and `fsck`'s check.
`model/counts.pml` passes in 4.1 million states, and fails with each of eight mistakes.

## Wrong guesses

- That an object could go once neither the stored table nor the one in memory had it. Spin found otherwise: a stored table with new nodes still waiting has
  not met their children, and the next collector will look for them. The code had the stricter rule, and the model now has that mistake as `STORED_EARLY`.
- That the first test of costs had found a slope, of 5 in time. Its two trees had unequal churn: only the old one's packs were sparse, and each copy waits for the store.
- That `bench age` could keep its rate of deletes. With every chunk deleted in the end, 8.6 labs make just 3,000 a second, and garbage grew by 40,000 a day. The bench now raises the rate from four labs on.

## What still follows the tree

A pack that has live blocks has a row in the catalog, and a row of forwarding if it was compacted: about 740 bytes a checkpoint. Such a row now goes with the pack's last block, and
[there are a fifth as many checkpoints](quiet-checkpoints.md), but a lab that deletes nothing still gains 3 MB of them a day. No step reads them all. To be rid of them, refs would have to be rewritten.
Each collection also reads a few rows for each name, and a dying node costs a read of all that is left of its pack.

## The lists of the dead

They were first kept as long as history, so that a follower could prune by them. Backups [got counts of their own instead](backups-by-change.md), so a list now goes once its chunks have.

## Keeping up

These are single runs, on three cores of a shared machine unless they say otherwise. A collection's log line now has the time of each step, which is how the causes were found.

**`bench age`** was run as above for 18 days, with `--seed 1`. It is 8.6 labs, and from day 8 it frees about 3,000 chunks a second. Garbage did not level off. A collection deleted its chunks, 2,000 at a time and each time waiting for the slowest request.
Only then did it make its copies, and wait 10 s for the store to show them. Now the deletes are one pipeline, which runs beside the later steps. The two changes were not measured apart.

| | before | after |
|---|---|---|
| a collection on days 10 to 18, s | 30 to 73 | 14 to 18 |
| garbage chunks on days 9, 12, 15 and 18, in thousands | 91; 183; 283; 306 | 88; 88; 83; 78 |
| objects in the bucket on those days, in thousands | 631; 724; 829; 854 | 629; 629; 622; 619 |
| a start with nothing cached, on days 1 and 18 | 0.5 s; 0.9 s | 0.4 s; 0.5 s |

The first run shared its cores with tests of equal priority, and the second with tests of the lowest, so the gain is overstated. What garbage is left is the daily version, which is released just before each measurement.

The catalog's packs still grew by 8 MiB a day to the end, at a constant rate from day 8 on. The likely cause is that none is freed while it is newer than a segment of the reply cache, and the short-lived clients' segments last
10 minutes, which is 20 of these days. No run was long enough to show that. Both runs were stopped before their final audit had ended.

**`bench lab`.** At 8,000 writes a second, a collection of 15 s of writes took 0.2 s of CPU in a profile, of which 0.09 were on its one serial goroutine. That is about 1.7 µs a write, and 0.75 serial, against 200 µs that the servers spent on a write and a read.
The samples are few. On 32 cores, at the 65,000 writes a second that the servers then gave:

| step | seconds |
|---|---|
| counting 69,000 nodes, and deleting chunks | 2.3 |
| condemning and deleting packs, with a second's pause for other servers | 1.3 |
| the sweep | 1.4 |
| compaction of 5 MB, nearly all of it waiting for the store | 10.2 |

So 13 s do not depend on the load, and counting takes 2.3 µs of elapsed time a write. By arithmetic that is 35% of the time at 150,000 writes a second, and a collection would settle at 20 to 30 s. Nothing was changed for it, and that rate was not run.

Ten minutes at 4,000 writes a second, with `--large-run 10000`, had 37 collections and no wrong answer. The bucket's mean size in each two minutes was 132, 290, 259, 253 and 252 MiB, so garbage had stopped growing.
The run did not hold its p99, which was 41 s: tests and compilers shared its three cores for much of it.

The 10,000 schedules above were run before the deletes moved beside the other steps. Since then 80 new ones have passed.
