# Answering a write before the bucket has it

A write cannot beat one PUT while its answer waits for the store. On a mount that is throughput too, since Linux makes a directory's changes take turns.
A lone write took 44 ms at 0fba283, and [racing its copies](three-puts.md) brings that to 20. JuiceFS takes 2.

## Options

These are prototypes on 0fba283 and `hostile`, on four cores of a busy machine. "Everyday" is nine tasks through a mount, such as `tar`, `git` and SQLite, on 300 files.

| option | lone write, ms | everyday, s | its PUTs | verdict |
|---|---|---|---|---|
| unchanged | 44 | 308 | 27,653 | |
| Raft beside the PUTs | 42 | | | It saves one swing, and already needs the register to carry the bytes. |
| the first of three PUTs | 21 | 189 | 21,861 | Every tree has it. |
| commits in a second, fast bucket (4 ms) | 11 | 95 | 12,975 | Few stores have one. The root, backups, `relocate` and `fsck` would need a second place. |
| **the members' disks first** | 1.3 | 40 | 1,700 | It is the owner's choice. |

It is not the default. With `stored`, the loss of every machine loses nothing, and servers on throw-away disks are safe. With `replicated` it loses writes, and nobody can say which.

## The design, and what was argued against

**The bytes are part of the register's state.** The prototype kept a log beside the record. Each way of handing a tip on (snapshot, promise, install, final record, change of members) would then have needed
its own transfer, ordered before the save. The model shows what happens if one is late. As a field of the state they travel with every tip. The price is that the state must fit in one message,
so the bound is 4 MiB and not the 32 that were planned. Beyond it the gate waits for the store, as it does under the default.

**Segments are aligned.** A lone writer makes 600 commits a second, so one object each would be 1,200 PUTs. A reader must find commit N with no listing.

| way | verdict |
|---|---|
| Cut a segment every 50 ms, number them, and keep an index | The root, checkpoints, catalog, recovery and backups would all have to know of it. |
| Each commit names its segment | A tail could be read only backwards, one GET after another. |
| Pad each segment to 64 with empty commits | An occasional write would cost 64 commits to replay. |
| **1, 8 or 64 commits, from a multiple of that count** | A commit has three possible keys. One wrapper of the store hides that from every reader; only the sweep, the patrol, the search for leaks and `recover`'s listing see segments. |

A key's content follows from the key, so a new committer can store its predecessor's commits under their own epoch. A mark in the epoch's nonce spares other trees the two further GETs.
The costs: a cold read of a commit that was stored alone takes three GETs, a backup copies commits one by one, and a commit waits up to 0.5 s for its segment to fill, where the prototype waited 50 ms.

**An epoch has one rule, and its first commit always waits for the store.** The plan was that a new committer answers at once. But the old one may have stored commit N without publishing it,
while the new one acknowledges another N. A recovery would then find the old N, and a guard that names N would pass against a tree that its sender never saw. No gap in the numbers helps, since N is before it.

**Deletes wait in one place.** Holding the collector's answers until they are stored is not enough, since a sweep also acts on others' commits. So the store that deletes first waits for all that its server has seen.

**A recovered tree is `stored`.** The rule is in the root, which is lost. The bucket shows only the rule of the last epoch that committed.

## Figures

Three servers, the `hostile` store and the load share 32 cores with other work, whose load was 50 to 90. Each row is one run of 12 s of `bench lab --entries 100000` at 20,000 a second,
and of 400 or 500 lone writes through a follower. A slower sync is a sleep after the real one. Times are p50 / p99 in ms, and no answer was wrong.

| | lone write | `lab` write | swings/s | PUT/s | CPU µs/op |
|---|---|---|---|---|---|
| `stored` | 20 / 62 | 32 / 76 | 55 | 241 | 281 |
| `replicated`, at ordinary priority | 1.5 / 7.7 | 4.2 / 64 | 460 | 26 | 328 |
| `replicated`, ahead of the other work | 2.0 / 2.7 | 4.2 / 15 | 477 | 25 | 293 |
| that, with syncs 1 ms slower | 3.6 / 7.8 | 6.5 / 24 | 327 | 20 | 268 |
| that, with syncs 5 ms slower | 7.7 / 15 | 19 / 50 | 104 | 39 | 240 |

The lone writes of the first two rows had three cores, as do the following. At 700 operations a second, the lab's mean, all PUTs came to 250 a second at 0fba283, 232 with `stored` and 15 with `replicated`.
Killing the committer at 3,000 a second left a gap of 0.2 s.

The highest rate is not known. Offered 120,000 a second, the busy machine held under neither rule: `replicated` answered 118,000 and 90,000, and `stored` 108,000.

Thirty everyday tasks on two mounts (300 files, a large one of 32 MB) took 99 s and 119 s in two runs, against 217 s in one run on JuiceFS 1.4.1 with its defaults and the same delays of the store.
The aim was under half, which only one run met. About 19 s of each are the tasks' own sleeps, and three tasks failed on both for lack of numpy.

| seconds, first run | untar | git clone | SQLite | appends | venv | `rm -rf` | `ls -lR` | 64 writers | 64 publishers | deep `stat` |
|---|---|---|---|---|---|---|---|---|---|---|
| `replicated` | 3.2 | 3.7 | 2.9 | 0.6 | 38 | 0.9 | 0.36 | 3.3 | 2.4 | 1.5 |
| JuiceFS | 16.6 | 17.8 | 14.0 | 9.1 | 86 | 0.8 | 0.02 | 1.8 | 1.2 | 0.05 |

## Checks

`model/register.pml` has four broken variants for parcels, and `model/ack.pml` seven for the committer. The simulation runs its ordinary and harsh schedules under the new rule, with a fast writer and changes of the rule.
Half of the ordinary ones end with hanging PUTs, the loss of all disks or some, a recovery and an audit. 700 of each kind passed.

| planted bug | caught by |
|---|---|
| a new group starts without the bytes | 4 of 23 schedules |
| a disk does not keep them | 4 of 33 |
| a new committer does not store them | 4 of 22 |
| an epoch's first commit is carried | 3 of 65 |
| the gate ignores time | 2 of 62 |
| maintenance and deletes do not wait | 3 of 81 |
| a checkpoint does not wait | 4 of 194 |
| version numbers are used again | 4 of 25 |

`torture --ack replicated` passed. So did the outside check's `servers`, `disks`, `members`, `collector` and `recover-alive`, in a copy whose `init` chose the rule.

## What went wrong

- **A full bucket could not be emptied.** Giving up the reserve is a delete, and so waited for commits that the bucket had no room for. Six of the first 75 harsh schedules showed it.
- **A torn length in the ring passed for whole.** It was cut to the run's end, which gave the right bytes for the last parcel. The next save would have appended behind it, and been unreadable. The test of torn saves found it.
- **A damaged length in a segment led to the next commit,** whose checksum was good. The commit's own check would have refused it, but the good copy elsewhere was never tried. The checksum now covers the index.
