# Cold paths

**The problem.** With a cache a tenth of the tree, `bench cold` at 1,000 operations a second made 4 store reads an
operation and once stopped all writes for 5.1 s (66d3083). The audit of `bench lab` took 20 to 40 s.

Four things were changed together (4c3ff17), so we know their sum and not their shares.

- **Blocks that a commit edits are held for 4 to 8 s, outside the cache.** Followers replay that commit, and every
  server replays it again on the next fold. The cache had often dropped the block by then, or refused it.
- **The last step of a rebase never waits.** It ran on the batch loop. If a block is missing now, the rebase goes on beside it.
- **Packs stay in memory for 12 s, up to 1 GiB, whatever `--cache` says.** The store hides them for up to 10 s, so a
  server that drops one sooner cannot read what it has just folded. This is real memory, and it does serve some reads.
- **A node under 1 KiB is read with the 16 KiB before it.** A fold writes children just before their parent, so one
  request brings a chain of small directories, or a directory and its leaves.

| `bench cold --rate 10000`, 10 million entries, 3 servers on separate virtual machines of 8 cores (e3ac1d3) | write p99 | read p99 | longest gap | store reads an operation |
|---|---|---|---|---|
| alone, `--cache 61` | 206 ms | 260 ms | 92 ms | 0.90 |
| with `lab` at 20,000 beside it for part of the run | 362 ms | 618 ms | 184 ms | 1.17 |
| with `lab` beside it throughout, `--cache 330` (3247018) | 261 ms | 561 ms | 104 ms | 1.28 |

The reads of the last two rows include `lab`'s. The first row was a second run on the same servers, which held its
predecessor's 10 million entries too.

## `lab` beside `cold`

In those runs `lab` had a p99 of 457 to 926 ms. Reads were slower than writes, which pointed at the followers: a read waits
for the replay, and a replay asked the committer for each cold block in a request of its own, a level at a time.
Each follower made 5,600 such requests a second (f65eb26).

**The blocks now travel with the commit** (6ac1325). The committer notes the old blocks that a batch loads, up to 2 MiB,
and the feed carries this *kit* in the commit's own message. A follower files each under its hash, among the edited
blocks, so nothing in a kit is trusted, and the rebase finds them too. The requests fell to none.

We did not build the other design, in which the server that takes a write warms its path. That would spread the store reads, of
which the committer makes 6,400 a second and a follower 2,200. But the blocks would still have to reach every other server.

All on one shared machine of 32 cores, with the commands of [docs/design/scale.md](earlier-scale.md#cold); write and read p99, in ms:

| | seconds | `cold` | `lab` |
|---|---|---|---|
| kits, and a heap budget of 1.6 GiB (fda91fc) | 40 | fell behind | fell behind |
| a budget of 3.5 GiB (fda91fc, with that change); not audited | 60 | 216, 123 | 127, 81 |
| db988ce, while the host took up to three cores away | 40 | 381, 159 | **283**, 140 |
| db988ce | 60 | 291, 138 | 186, 98 |
| db988ce with `maxKit` set to 0; not audited | 60 | 344, 305 | 241, **291** |

Without kits `lab`'s median read took 32 ms, and with them 7. Three earlier runs competed on equal terms with the machine's other work, where
these had priority. The one without kits stalled for up to 3 s. Of the two with kits, one stalled once for a second, and one, on the small budget, fell behind.

**The heap's budget mattered too.** It followed `--cache`, but fresh packs, edited blocks and dirty nodes do not. With about a gigabyte live
in 1.6, Go's collector took up to a fifth of a server's time. The machine's other
work differed between the first two rows, so they do not prove that this was all. A smaller cache now leaves the budget as it is.

Analysts' listings took up to 10.4 s in the second row. A listing of an old version replayed a tail of under 20,000 changes whole,
cold paths and all. With that limit at 2,000 (db988ce) the slowest took 1.2 s in one run and 4.1 s in another; we did not prove the cause.

## Listings

A listing used to read ahead into the cache, which might turn the blocks away before they were used, and it gave up
reading ahead whenever the store was busy. It now holds its own blocks (`depot.Scan`), under a limit of its own.
The audit of `lab` by a new server fell to 5 to 10 s on 8 cores. With a cache far too small for it, it took 49 to 111 s, and takes about 10 s now.

**A wrong guess.** That the cache's admission policy would keep a scan from flushing it. In
`TestAScanNeitherNeedsTheCacheNorFlushesIt` a scan pushed out 100 of 100 hot blocks. A scan's block now enters only
while the cache is half empty, or when it is scanned twice in a short time.

**One huge directory, cold.** At 20 million it listed at 124,000 entries a second, reading one twig ahead. These are for 5 million:

| the cursor reads ahead | entries a second |
|---|---|
| in up to 16 twigs of one parent (6d24c20) | 280,000 to 350,000 |
| by a scout that crosses parents, 40 twigs ahead (be294ad) | 340,000 to 620,000 |
| 32 ahead, and the cursor does not hint at the same leaves again (db988ce) | 920,000 |

The second lost its own blocks before it used them. The disk cache showed that: it started empty, and had 56,000 hits in one listing.

**Warm.** `coppice ls -R` of a million entries took 1.2 to 1.3 s. Giving the server and the client two cores each (639667f) changed little.
We then blamed protobuf's allocations, and wrote a decoder for pages (f10f1e2), which was slower. The time went into Go's collector,
which runs without end on a client's tiny heap:

| | the library's decoder | ours |
|---|---|---|
| `GOGC=100` | 1.07 s | 1.17 to 1.22 s |
| `GOGC=1600` | 0.93 to 1.01 s | 0.77 s |

So `ls` gives itself 64 MiB of room, and the decoder stays, since only both together are clear of a million a second.

## The disk cache

One file: a hash table and a ring (d822ca2). A block is found by its hash and checked against it, so there is nothing to sync or to recover,
and no index in memory. A scan adds blocks only until the ring is three quarters through its first turn; a block that is read near the end
of its life is written again. Caching aligned pages of packs would need no table, but a server does not know where a pack ends, and our store
client refuses a range beyond that. A disk that hangs, rather than fails, holds up the reads that reach it.

## Large books

After a restart on a billion entries, writes stalled for minutes. A fold sometimes writes the books out whole, and it
read them one node at a time; after two minutes the term ended, and the next began again. They are now read a
level at a time (6d24c20, 3247018; `chain.TestLargeColdBooksAreRewrittenInFewRequests`). With the first of those
commits alone the stall still lasted about two minutes, and then passed. With both, all three servers of a billion entries were killed and started again,
and served within 3 s; 20 million more entries then went in, in 49 s (8768f77).
