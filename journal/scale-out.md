# More servers

**Who is there** (829e4a5). Every server reports to the leader each second and gets back the roster, which clients
are told whenever it changes. It is a hint, so it is not in the books. A client that learns of k new servers among
n moves to one of them with a chance of k/n, a few seconds later.

Writing `server.TestAServerJoinsAndLeavesUnderLoad` showed two faults in that (3252224). A client took only an unknown address for new, so a server that came
back got no clients. And it tried servers that had left as readily as those that run. A greeting now says which members are absent; a client
tries those last, and counts one that returns as new. A restart of under a second may go unnoticed, and that server then stays idle.

**Who feeds whom.** The committer feeds packs to the other members only. Each of those feeds four servers, and so
on down: 32 servers are at most three hops away. A server that lacks a pack asks the leader.

## What went wrong at 24

`lookups` at 500,000 a second had a p99 of 860 ms, in spikes 4 s apart, with followers using half their cores.
We first blamed lost packets (0.01% were sent again), and then the committer's cores (twice as many, and no clients,
halved the p99 at 12 servers, and no more). Sampling the followers' stacks showed them waiting for *commits*, which
queued in the feed behind a fold's packs; 23 servers then asked the committer for each. Commits now have a stream of
their own, and a rebase waits for its fold's packs (5bbc6fe). The same load then had a p99 of 440 ms for writes and 380 ms for reads.

The figures are in [docs/scale.md](../docs/scale.md).

## What caps it

Every server replays every write, and a linearizable read waits for that. So servers add reads, never writes, and
each added write is paid for on all of them: under `lab` at 50,000 writes a second a follower used 1.1 to 1.9 cores
while answering only about 4,300 requests a second itself.

The committer, at 42,000 writes and 31,000 reads a second, on 4 cores, used 3.4: a fifth of that descending to the
places that it edits (`Editor.descend`, mostly copying nodes), a fifth on its share of the reads, and 15% on the batch
loop itself. With no clients, at 50,000 writes a second, the loop was waiting in about 40% of 120 samples.

## On paper: a million writes a second, and ten billion entries

*Writes.* At 50,000 a second the committer took 2.8 cores and a follower about 1.4, so a million need about 55 and 28,
if nothing were serial. The loop is: 15% of 3.4 cores at 42,000 is 12 µs a write, which ends near 80,000 on these
machines. A million therefore need the loop's own share cut twelvefold, or the tree divided among a dozen committers under
one root, with followers that each replay only their part. Neither is built.

*Entries.* Ten billion are 560 GB at 56 bytes each, and 40 minutes of import on ten servers. A lookup gains a node or
none, and a start nothing. What grows in step is a full collection, 88 minutes at the measured 1.9 million entries a
second on one server, and the books, with a row for each pack. Both would need dividing.
