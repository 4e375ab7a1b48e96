# Extents, and chunks without rows

## The problem

A large file was a flat list of whole chunks, all under one write lease, with one row in the catalog. So:

- Any change uploaded the file again. Threaded samtools, which syncs as it goes, uploaded 3,283 MB for a BAM of 337.
- A read was checked by its chunk's hash, so 1 kb cost 8 MiB at least.
- The rows grew with the tree. A full collection judged 8.4 million of them and said that it was done, and a routine one listed 2,000 chunks.

Extents came in 23e9cb4, and the collector in 34d1ee6. **The options that lost below were only argued, not built.**

## The list of extents

| option | why not |
|---|---|
| The directories' B+tree, keyed by offset | It has no range delete, so truncating a million extents reads them all. |
| A log of pending edits, merged at the checkpoint | A patch would need no block. But the checkpoint would, so one damaged block would fail it, and clones would each merge the same log. |
| **A tree that records lengths, edited at once** | It was chosen. A patch waits for cold blocks as any write does, and a checkpoint reads nothing. |

On a cold file of 1,048,576 extents, an append, a change and a truncation each read 4 blocks, and a hole over nine tenths of it reads 7
(`extent.TestAnEditOfAMillionExtentsCostsAFewBlocks`). A new server replays 60 commits, each a patch of another cold file, in 6 rounds of requests.

Nodes never merge, since that needs a neighbour. A tree that has lost most of its extents may so be taller than it need be.

## Checking a range

| option | why not |
|---|---|
| The pieces' hashes in the extents | 2 PB would need 1 TB of metadata, and a write of 4 MiB could name only 8 GB. |
| The index's hash as the chunk's name | It saves hashing twice. But the store can only enforce a hash of the whole object, and without that a writer could replace a shared chunk. |
| **An index at the end of the object, and both hashes in the extent** | It was chosen. A whole chunk takes one GET, and a range two, side by side. |

A writer hashes each byte twice, on two cores. A reader can fetch the rest of a piece that its extent only partly covers; `docs/access.md` says so.

One run on `coppice dev` with the `hostile` store, through the SDK, on a busy machine, hedges included:

| | bytes to or from the store |
|---|---|
| making a file of 5 GiB from ten ranges of another | none but the commit |
| appending 100 bytes to it, and changing one in its middle | none but the commit |
| 100 reads of 1,000 bytes at random offsets | 7.2 MB, in 233 requests |

## Whose bytes were overwritten

A stamp on each extent would say exactly. It would also stop neighbours from joining, and a small file has no extents. Instead the whole
file goes to the trash if it has changed since the writer's base, and the patch overwrites anything but a hole. That is too careful when two writers keep
rewriting their own parts of one file: each turn leaves an item, though the items share their chunks.

## Knowing that a chunk is dead

A trace finds what the horizon's tree holds. The difficulty is a chunk that only a later commit names: it must be known when its lease ended.

| option | why not |
|---|---|
| A row for each ended lease, until the horizon passes | That is a day of rows, 15 million at the lab's rate. |
| The oldest live lease as a low-water mark | One lease that is renewed for ever would stop all collection. |
| Reading the commits since the horizon | There are 5.6 million in a day. |
| **Looking in the catalog of the horizon's own checkpoint** | It was chosen. That catalog is kept anyway, so nothing new is stored. |

The price is that an abandoned upload stays for the length of the history after its lease ends. `fsck` also no longer counts chunks among its leaks; `gc --dry-run` counts the dead ones.

Marks are 8 bytes for each live chunk, not a Bloom filter: sorted by lease, they can give up the end of their range when memory is full. A tree of a billion
chunks so takes over 60 traces for a full collection, each of fewer packs than the last. That has not been measured.

One routine collection freed 200,000 chunks in 70 s of simulated time, which is the limit of 3,000 a second
(`go test ./internal/maintenance/gc -run AnyNumber -v -chunks 200000`). `model/chunks.pml` passes in 3.0 million states, and its seven broken variants fail.

A wrong guess: that generations alone would find all garbage. An abandoned upload, or a PUT that lands late, changes no version, so a quiet tree
never collected again. Three small checks in `gc/chunks.go` now call for a collection then.
