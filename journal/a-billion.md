# Collecting and checking a billion entries

**The problem.** Neither a full collection nor `fsck` had been seen to finish on a billion entries. The figures here are from
virtual machines of 8 cores on the `hostile` store; [docs/design/scale.md](../docs/design/scale.md) has the final runs and their commands.

## The trace

It was not stuck, only slow, and nobody had waited: 57 GB at 128 MiB/s is seven minutes. But one goroutine decoded every
node, at about 105 MB/s, so a higher limit would have gained nothing.

The packs that are next in line are now *surveyed* side by side, each from the nodes known to be wanted when its read began
(fa6a259). In its turn a survey takes in whatever was wanted since, and is merged. So each pack is still read once, newest
first, and a checkpoint need not know of surveys at all. Tracing whole waves of packs at once was the other design, and was
not built: it reads a pack again whenever its parent is in the same wave.

With `--gc-rate 4000` the billion takes 218 s, and its server 444 MiB. The default stays at 128 MiB/s, which leaves the load alone.

**Checkpoints work at this size.** One trace outlived a kill of all three servers and was then taken over by another server,
which needed 6.3 million of the 31 million nodes to finish it. A checkpoint is now saved every minute.

## The check

- **It would have checked the tree more than once.** It remembered 2 million nodes of 31 million, with no preference for those that
  stand for much, and then went through its own pin and every fold of history. (That is from reading it; we did not wait to see.)
  A node with 32,768 entries beneath it is now a *landmark*, remembered apart (88fc1de). The billion has a few thousand.
- **It could not resume.** A path to go on from is no use, since a move can carry an unchecked directory behind it. Landmarks are named
  by place, which no move changes, so they are the checkpoint: the client writes them down, and hands them to the next check.
  None is sent after the first damage, so a resumed check finds all damage again.
- **It read the store twice over:** 9.7 GiB for 4.3 GiB of nodes. Its cache of pages favoured those that had been used often, which are
  the ones that it has done with. First in, first out reads 59.6 GB for 56.7 (8768f77).
- **It drove out the clients.** Unpaced, on the server that was also collecting, it took `lab`'s p99 past 2 s. It now keeps to `--gc-rate` too.
  The two still add up, so on a busy cluster give `fsck` another server, by naming that one first in `COPPICE_SERVER`.

## Memory

A server's heap had a limit of 7.5 GiB, and `GOMEMLIMIT` was the only way to less. The limit is now 3.5 GiB, unless half as much again as
the live heap is more (b518ca9). A fixed limit would have Go collect without pause exactly when a server is behind.
No server without `--reserve` passed 3.7 GiB.

## Limits

- Young collections wait while a full one runs. Under `lab` at 20,000 the bucket grew by 2 GB meanwhile, and the next collection took that.
- One server does a trace. It keeps a few extents for each pack, and the plan a row: the only memory that grows with the tree.
- Once in the 12 minutes the register changed its leader for no reason that we found. Writes stopped for 0.4 s.
