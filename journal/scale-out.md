# More servers

**Who is there** (829e4a5). Every server reports to the leader each second and gets back the roster, which clients
are told whenever it changes. It is a hint, so it is not in the books. A client that learns of k new servers among
n moves to one of them with a chance of k/n, a few seconds later.

Writing `server.TestAServerJoinsAndLeavesUnderLoad` showed two faults in that (3252224). A client took only an unknown address for new, so a server that came
back got no clients. And it tried servers that had left as readily as those that run. A greeting now says which members are absent; a client
tries those last, and counts one that returns as new. A restart of under a second may go unnoticed, and that server then stays idle.

**Who feeds whom.** The committer feeds packs to the other members only. Each of those feeds two servers, and so
on down: 32 servers are at most five hops away. A server that lacks a pack asks the leader.

## What went wrong at 24

`lookups` at 500,000 a second had a p99 of 860 ms, in spikes 4 s apart, with followers using half their cores.
We first blamed lost packets (0.01% were sent again), and then the committer's cores (twice as many, and no clients,
halved the p99 at 12 servers, and no more). Sampling the followers' stacks showed them waiting for *commits*, which
queued in the feed behind a fold's packs; 23 servers then asked the committer for each. Commits now have a stream of
their own, and a rebase waits for its fold's packs (5bbc6fe). The same load then had a p99 of 440 ms for writes and 380 ms for reads.

## Relieving the members

Servers of 4 cores, 4,000 connections, runs of 20 s, with timers added to the barrier and the replay. We expected followers to be waiting
for commits. They were waiting for the *root*: a quorum round took 40 to 90 ms on a network of 3, since the leader's machine had no idle core.
Once that was mended, the late requests came every 4 s, when a fold and its packs took all the cores and the link at once.

| `lookups` on 24 servers; each row adds to the one above | a second | over 250 ms |
|---|---|---|
| every server has clients (68a303e) | 500,000 | 33% |
| sessions are paced (4d79d3e), and the committer has no clients | 500,000 | 1.8% |
| nor have the other members; 5 ms between a server's rounds, and its forwarded writes | 500,000 | 1.8% |
| (that, with a fold every second; not kept) | 500,000 | 4.5% |
| a relay feeds two servers, not four (169cfe0) | 600,000 | 4.9% |
| a fold takes one core of four, and has four PUTs on their way (43b1495) | 600,000 | 0.5% |
| (that, with `--cadence 35ms`; not kept, as it adds 14 ms to the median write) | 600,000 | 0.2% |

Each is one run, so the third row and the last prove little. Spacing the messages alone took the committer's machine from 2.7 cores to 2.3.
A greeting now names the servers to be *spared*: the committer from 6 servers on, and all members from 18. So a new committer sheds its clients too.

Runs of 30 s did not bear out the 0.5%: 600,000 had a p99 of 369 ms, and 100,000 on 3 such servers 330 ms. The bad seconds of a traced run were
those in which Go marked a heap of 2 GB, which takes up to 1.5 s on 4 cores. On 8 cores, 3 servers gain much more than 24 do: see
[docs/design/scale.md](../docs/design/scale.md). **Not explained:** in many runs the servers below one relay asked the leader for some 2,000 blocks, as if they had
missed a fold. Waiting longer for a slow feed (b74dbd2) did not end that.

## What caps writes through one root

`lab` at 200,000 on 24 servers of 8 cores (b74dbd2): 12 s of `/debug/pprof/profile` on the committer, which had no clients, over 1.2 million writes.

| | µs of CPU a write |
|---|---|
| applying requests, on all cores; most of it is descending the tree and copying its nodes | 6.5 |
| receiving and checking forwarded writes | 2.1 |
| folding | 1.8 |
| replaying the tail on the new fold | 1.6 |
| the batch loop's own steps: sorting, the ledger, sealing | 1.8 |
| Go's marking | 1.2 |
| all else: the network, the store's client, the scheduler | 10 |
| in all | 25 |

That is 2.5 cores of 8, so the cap is not the mean. It is the tail: every 4 s a fold of tens of megabytes is encoded, stored and fed to two members by
the process that also commits and leads the register, and the write p99 of that second doubles. Behind that comes the batch loop, one goroutine,
which with its share of the applying takes 3.5 µs a write. And servers add no writes, since each replays them all: 9 µs a write on a member without clients.

## On paper: a million writes a second, and ten billion entries

*Writes.* The loop ends at 290,000 a second, or 550,000 if it left all applying to others. A million would also take 25 cores on the committer, 9 on every
other server, and, at 740 bytes a write, 740 MB/s to the store and to each server. So the tree has to be divided: ten committers of today's 100,000,
each with its own folds and followers, and a root that names their ten commits in one swing. A move between parts would need both in that swing.
The register would do no more than now. None of this is built.

*Entries.* Ten billion are 555 GB, and 40 minutes of import on ten servers. A lookup gains a node or none, and a start nothing. A full collection
takes 76 minutes at the default rate and 36 at the best that one server did; a `fsck` about the same. The books get some 550,000 rows for packs, and a
fold now and then writes them out whole. So the trace would want dividing among servers, by pack, and the books writing out in parts.
