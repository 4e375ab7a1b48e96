# Importing a bucket

**The problem.** Ordinary writes load about 400,000 entries a second through the one committer, so a billion
would take most of an hour of all that it has. One listing yields 1,000 keys a round trip: 40,000 a second.

**What we do** (914c5f1). The keys are cut into *spans* that are listed side by side, and each span is committed in *pieces* of up to
32,768 keys, cut at the shallowest directory boundary in reach. A directory that lies wholly within a piece is written straight to a pack under a ticket, and
costs the committer one graft. The spans still to do are rows of the books, changed in the piece's own
transaction, so a second run takes each key exactly once.

Considered and not built: one ordered stream into one builder, which needs millions of keys buffered to keep 32
listings busy; and merging partial B+trees, which only a flat directory would gain from. That one goes in file by
file instead.

| separate virtual machines of 8 cores, `hostile` store | keys | time | a second |
|---|---|---|---|
| listings read by the AWS SDK's XML decoder (4c3ff17) | 10 million | 37 s | 270,000 |
| our own reader (829e4a5); three servers and the store on one machine | 100 million | 164 s | 610,000 |
| the same, ten servers at once on four stores | 1 billion | 241 s | 4.1 million |
| one flat directory; one server and the store on one machine (about e3ac1d3) | 20 million | 67 s | 300,000 |

That decoder was 72% of the profile. Small imports were slow to get going (1 million keys in 10 s), since a
span split off only one new span for each piece. Since e3ac1d3 it splits off as many as there are idle listers; that was not timed again.

**A wrong guess.** That an interrupted import had nothing left in flight. Its last piece could land after the next
run had read the rows, which then failed with a conflict. `TestInterruptedImportTakesEveryKeyOnce` found it; a run
now reads the rows again.

## The format

`go test ./internal/ingest -run '^$' -bench Formats`, on 200,000 of the archive's entries, 100 to a directory.

| compression, fanout | bytes an entry | bytes a node | nodes a lookup | compress, ns an entry | expand, ns an entry |
|---|---|---|---|---|---|
| s2, 32 | 58.7 | 1,162 | 6 | 149 | 55 |
| **s2, 64** | **55.3** | 1,826 | 6 | 126 | 48 |
| s2, 128 | 52.7 | 5,216 | 4 | 98 | 41 |
| zstd (fastest), 32 | 37.9 | 750 | 6 | 688 | 242 |
| zstd, 64 | 32.6 | 1,075 | 6 | 492 | 173 |
| zstd, 128 | 28.7 | 2,840 | 4 | 341 | 114 |

We stay with s2 and 64. The bound is 100 bytes, and zstd would pay for room that we do not need with four times
the processor in every fold. A fanout of 128 saves two nodes only because these directories happen to hold 100
entries; [reading a window](cold-reads.md) saves those requests anyway, and every create would copy a leaf twice
the size. Much of an entry is its ETag, in hexadecimal, and its key: longer keys, or inline bodies, take more.

What the fanout costs writes: `go test ./internal/namespace -run '^$' -bench Writes -benchtime 5x -cpu 1`, with s2, at 3e88744.
One run each on a busy machine, where a tenth either way is noise. Times are in µs a write.

| fanout | `lab`: apply | fold | rebase | bytes stored | `bigdir`: apply | fold | rebase | bytes stored |
|---|---|---|---|---|---|---|---|---|
| 32 | 6.5 | 1.8 | 3.2 | 140 | 4.3 | 2.1 | 1.3 | 120 |
| **64** | 6.6 | 1.5 | 3.5 | 139 | 4.7 | 2.1 | 1.6 | 118 |
| 128 | 7.0 | 1.8 | 3.6 | 139 | 8.4 | 2.1 | 2.3 | 120 |

`lab`'s directories are too small to care. In `bigdir` 128 nearly doubles the cost of applying, and 32 gains little.
