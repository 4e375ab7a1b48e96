# When to fold

**The problem.** To *fold* is to write the tree's changed nodes out as blocks. In the plain design every commit does that. A batch of 150 creates from 4,000 workers shares
little but the top of the tree, so each create rewrites five or six nodes of its own, and the commit cannot be stored until they are
encoded, hashed and compressed.

**The options.** Both were built on one engine, in which a commit holds its resolved changes (a watch needs those anyway) and names a fold.
The plain form is the case in which that fold is its own. `bench lab`, 20,000 operations/s, short runs on a busy machine, at 842de4d:

| | write p50 | write p99 | metadata a write | metadata PUT/s |
|---|---|---|---|---|
| fold in every commit | 136 ms | 266 ms | 3,480 B | 309 |
| fold every 4 s (`--fold-every 4s`) | 53 ms | 113 ms | 832 B | 134 |

The baseline, commit 88b0b95, folds in every commit; a2587ad removed that. [baseline.md](baseline.md) compares them on an idle machine.
The plain form was not tuned: it wrote its fold as three objects beside the commit, and decoded its own nodes again for the next.

**What it costs.**

- Every server replays every commit, where it could have adopted blocks. That is about a core each at 100,000 writes/s.
- A server holds the tail, and the dirty nodes, in memory: several hundred megabytes at that rate.
- A version between two folds has to be rebuilt before it is read, which took 0.5 to 1.3 s at that rate.
- Restoring from such a version must fold the part that it takes, under a ticket. That is the graft.
- A held version keeps its tail, up to 4 s of commits.

**Adopting a fold.** Once a fold is stored, every server should drop the changes that it holds in memory, and use the blocks. Three ways were weighed, and one built. Nodes could be turned into references in place, but followers would have
to learn which node became which block, and old versions would come to depend on newer packs. Every server could fold for itself, but that
makes the compressor's output part of the protocol. Instead each server loads the fold and replays the commits made since, beside its
work, and then switches. Nothing shared is ever changed.

**Wrong guesses.**

- That this replay would be negligible. With a serial fold of 1.4 to 1.9 s, and a replay hardly faster than the writes came, the final
  switch stopped all commits for 1.1 s (120,000 operations/s, 000b0cf). Folding on up to six cores (9521dcb) took the fold to 0.3 to 0.7 s, and
  the switch to 0.1 to 0.3 s at 170,000. It is still what makes overload worse: a server that is short of CPU replays more.
- That old versions would be read rarely. The lab's analysts list one every second, and the SDK re-read one every 2 s while waiting for a fresh
  chunk: 8 s of CPU in 10 on one server. A listing now replays only the changes that bear on its directory (6172466). At first a move into that directory made it give up, and such a listing
  took 8 to 14 s; it now follows the directory back to where it came from.
- That a new server's replay would find its blocks quickly. It fetched them one commit at a time, and never caught up on `cold`. It now works
  out where each path was before the tail's moves, and fetches all of them a level at a time (000b0cf).
