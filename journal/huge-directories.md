# A huge directory that takes random names

**The problem.** `bigdir` offers 100,000 creates a second to one directory, which grows from 2 to 14 million entries. It reached 59,400 (e3ac1d3).
The profile blamed the committer's one loop, but arithmetic said that a faster loop would not do. At 14 million entries, the 400,000 names of one
fold land in about 70% of the leaves. So each fold would rewrite about a gigabyte, and every server would need the whole directory in memory,
since a create must read its leaf to know that its name is new.

**The options.** Only the first and the last were built.

| | why not |
|---|---|
| A plain B+tree | See the table below. |
| Leaves that stay encoded | Touching a leaf gets cheaper, but as many are read and written. |
| A small tree of recent names over the large one | Random names rewrite all of the small tree too, and merging the two rewrites everything at once. |
| A buffer of changes in each inner node (a B-epsilon tree) | The buffer is rewritten by every fold until it is flushed, and a create still reads its leaf. |
| **Prints and loose leaves** (19073be) | |

**What we do.** A *twig* is a node just above the leaves. One with 32 leaves or more holds a 4-byte *print* of every name beneath it, so it knows a new name
without reading a leaf. New names go into new, *loose* leaves, each of which may hold any name of the twig's range. When a twig has between 32 and 96 of those,
a fold *tidies* it: it reads all its leaves and writes them out in order. Each twig has a limit of its own, or under an even load all would come due in the same fold.

The prints also say which leaf has an old name. So a name is in exactly one leaf, and is changed or deleted there. There are no tombstones, a lookup
still reads one leaf, and the collector's trace needed no change. Listings and diffs merge the loose leaves in; `fsck` checks the prints.

[`Spread`](parallel-apply.md) now also divides one directory among cores, by range of names.

`go test ./internal/namespace -run '^$' -bench Writes/bigdir/fanout=64 -benchtime 20x -cpu 1` grows a directory from nothing to 8 million entries.
One run each, side by side on a busy machine; the first had the benchmark copied in.

| for each write | apply, µs | fold, µs | rebase, µs | blocks read by fold and rebase | bytes stored |
|---|---|---|---|---|---|
| plain B+tree (the parent of 19073be) | 10.5 | 4.3 | 7.2 | 0.18 | 672 |
| prints and loose leaves (3e88744) | 6.4 | 2.5 | 2.5 | 0.025 | 199 |

`coppice bench bigdir --workers 40000 --rate 100000`, on a shared machine:

| commit | for | load average | answered | write p99 | largest server | metadata a write | holds |
|---|---|---|---|---|---|---|---|
| 19073be | 40 s | 36 | all | 185 ms | 7.1 GiB | 827 B | yes |
| 3e88744 | 2 min | 128 | all but 15 | 1,188 ms | 7.1 GiB | 913 B | no |

**What it costs.**

- Such a twig is about 4 times as large. A lone create among 2 million entries writes 16,655 bytes, where it wrote 9,609, though it reads one block less.
  A large directory that takes only a few names in each fold is worse off than before.
- Now and then a create makes the next fold read and rewrite a whole twig's leaves: some thousands of entries.
- A fold may now wait for the store, for at most 2 s in all. A twig whose leaves have not come by then stays as it is, with more loose ones.
- A listing holds one twig's loose leaves in memory, and reads them all before it gives the first name of that range.
- Random *overwrites* and *deletes* in a huge directory still cost a leaf each.
- About 400 lines, and format 2.

**How it is tested.** By coverage, 100 schedules of the simulation never made a pile nor divided a directory by range: its directories are too small.
With nodes of 4 entries they do both, so it also runs so (`sim.TestSmallNodes`), and `coppice torture` takes `--fanout 4`.
`chain.TestTheCommitterAndAReplayAgreeWithAPlainServer` adds names whose prints collide, blocks that are missing, and tidying that fails.

**Listing it cold took minutes.** The audit after a long `bigdir` did not end: its server read one leaf at a time, 40 a second. A cursor read 32 twigs ahead,
which with these entries was more than a scan holds, so the leaves were let go just before their turn. Now the lead is bounded in bytes, a block that is still wanted
is not charged twice, and leaves that were let go are asked for again together. `coppice ls -R` of those 8.5 million entries, on a cold cluster and a shared machine:
1.4 million in the first 15 s, and then 40 leaves a second; with the fix, all in 10 s.

**A wrong guess.** That a listing could simply sort all of a twig's leaves. `TestAHugeDirectory` bounds what a listing holds, and failed.
