# Checkpoints that do not grow with the tree

**The problem.** Four things were done whole, most of them under a fixed timeout. They were found by aging a tree at 5a420a6, and the first
figures here are from those runs.

- Now and then a checkpoint wrote the whole catalog, and had 2 minutes. 30 million rows took 108 s, and 60 million timed out every time.
- The tail then grew without a bound. A start had 60 s to fetch it, and kept nothing of a failed try.
- Every checkpoint wrote the whole reply cache as one block. After a million one-write clients, in simulation, no committer could take over.
- One flipped bit in the catalog failed every checkpoint. `status` said "All is well" through all of this.

The changes are in 95dc3e1. The other figures are single runs on a busy machine. Options without figures were only argued.

## The catalog

| option | |
|---|---|
| Collect it as the tree is. | Compaction leaves forwarding rows in the catalog, so a reader would need the catalog to find the catalog. |
| Rewrite it in the background, beside the checkpoints. | The copy must then catch up with the changes, and survive a failover. That is a second mechanism for the same thing. |
| **Each checkpoint renews the next range.** | The cursor is in the checkpoint, so a failover loses nothing. |

A checkpoint renews as many leaves as it has dirty nodes, and at least 16. With 3 million rows and nothing cached, over three passes and
15,063 checkpoints, the largest wrote 91 KB and made 22 requests. Written whole, with its spare copy, that catalog is 120 MB, and the packs that were
needed came to 686 MB at most. (`go test ./internal/engine/commitlog -run LittleAtATime -v -rows 3000000`)

Replay read the catalog one node at a time. It now fetches the paths of all the tail's rows, a level at a time. After 20,000 rows are deleted
and every server is killed, the first write took 660 round trips to the store at 534ab77, and takes 9. After a million it takes 72.

## The reply cache

| option | |
|---|---|
| Rows in the catalog. | Client ids are random, so each write would dirty a leaf of its own, and could wait for a cold one. |
| One segment for each checkpoint, dropped by age. | 4,000 steady workers would leave 150 dead outcomes each. And one live outcome would keep a flood's whole segment. |
| **Segments of 256 KiB, retired when half dead.** | A takeover reads only their index. A write says which version it was first sent after, so only one that may be an old repeat waits for a segment. |

One floor for everybody would let a flood turn other clients' repeats into "unknown". So each token has its own floor and share, and a commit
now records the token of each outcome.

A wrong guess was that a new committer need wait for no segment at all. The writes that a failover cuts off are just those that need one, and each lost its turn in
a batch. In schedule 479 of the simulation two committers keep outrunning each other, and 211 runs of 300 did not finish in time. Merging the segments that were in memory
left 39 of 300. The first commit now waits up to 100 ms for the first eight, and none of 200 failed.

On `coppice dev`, a read-only token sent a million refused writes under new ids, in 20 s. Eight other writers had a median of 47 ms before, 52 ms during
and 48 ms after, and a p99 of 106, 113 and 101 ms. The cache took 51 MB. With every server then killed, a write succeeded after 9.0 s, which is about as long as the store hides new commits.

## The tail

Refusing writes at the bound is the last resort. Before that the committer spaces its commits out, which costs latency but at first no
throughput, since batches grow. A checkpoint no longer gives up on a PUT: ending the epoch, as it did, only made the next one write the same packs.

In simulated time on `hostile`, the PUTs of packs were refused for two hours under 350 writes a second. 1,505,322 were saved and the rest refused, in a tail of
16,384 commits. Every server was killed and the fault lifted. A new one loaded in 4.8 s and wrote at 5.1 s. Simulated time does not count the processor's.
(`go test ./internal/engine/commit -run ComesBack -v -full`)

A start or a reload now ends only when it stops making progress, and a start keeps the commits that it has fetched. A takeover still gives way after 15 s.
That loses nothing, since the server goes on loading, and another may be ready sooner.

## Damage

| option | |
|---|---|
| Set aside the changes that fall in a damaged part of the catalog, in a second tree. | Writes go on, but the root or the tokens' leaf is needed by every request, and lost rows of packs would let the sweep delete live data. |
| **Store the catalog's blocks twice, in one pack.** | Nothing fails, and renewal replaces the block. It doubles a few tens of KB for each checkpoint, and adds no request. It does not help if the object is lost. |

Directories are too large to store twice. `coppice discard` prunes the damaged nodes from one, and links the result in as a restore would, so it needed no new kind of change.

**Not solved then** (but [see the bug](bugs/a-damaged-block-that-the-tail-changes-stops-a-start.md)): a damaged directory block that the tail changes stops a start, if no running server has it. Skipping those changes would lose
acknowledged writes in silence. Replaying from an older checkpoint would revive blocks that the collector may free, and helps only if the block is younger than the history.
