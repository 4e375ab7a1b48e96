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

**A miss: `lab` beside `cold` does not keep its 250 ms.** Its write and read p99 were 709 and 926 ms in the second
row, and 457 and 643 ms in the third. A later run, whose load shared machines with a store that 24 other servers
were using, was worse still: 778 and 856 ms for `cold`, 1,573 and 1,720 ms for `lab`. Writes never stop. Reads are
slower than writes, which points at followers falling behind: they ask the committer for each cold block in a
request of its own, a level at a time. We did not prove that. The next thing to try is to send those blocks with the commit.

## Listings

A listing used to read ahead into the cache, which might turn the blocks away before they were used, and it gave up
reading ahead whenever the store was busy. It now holds its own blocks (`depot.Scan`), under a limit of its own.
The audit of `lab` by a new server fell to 5 to 10 s on 8 cores. With a cache far too small for it, it still takes 49 to 111 s.

**A wrong guess.** That the cache's admission policy would keep a scan from flushing it. In
`TestAScanNeitherNeedsTheCacheNorFlushesIt` a scan pushed out 100 of 100 hot blocks. A scan's block now enters only
while the cache is half empty, or when it is scanned twice in a short time.

One directory of 20 million listed at only 124,000 entries a second, as the cursor read one inner node ahead. It
now works up to 16 (6d24c20); that was not timed again.

## Large books

After a restart on a billion entries, writes stalled for minutes. A fold sometimes writes the books out whole, and it
read them one node at a time; after two minutes the term ended, and the next began again. They are now read a
level at a time (6d24c20, 3247018; `chain.TestLargeColdBooksAreRewrittenInFewRequests`). With the first of those
commits alone the stall still lasted about two minutes, and then passed. The second has not been timed at that size.
