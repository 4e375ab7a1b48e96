# A diff that reads ahead, and a watch that skips

Both read one thing after another from a store that takes 25 ms for each. Both changed in 5d59a7f. Figures are from a busy machine, on the hostile store.

## Diff

A recursive listing reads ahead by the directories' totals. A diff cannot, since totals say nothing of how much differs. So it keeps an ordered list of
what lies ahead, and each round opens the first 2,048 directories in it together. The round trips then follow the tree's depth, not its width.

Real processes, a new server each time, 20,000 new files in 4,000 directories:

| the tree was written | before | after, three runs |
|---|---|---|
| at once, so that neighbours share a pack | 3.6 s | 0.40 to 0.59 s |
| in random order, over about twenty checkpoints | stopped after 150 s, with 10,747 files | 0.54 to 0.68 s |

The first tree was the first tried, and nearly hid the problem, because a read of one block also brings its neighbours.

## Watch

Entries already carry the versions that last changed and attached them, for guarded deletes. So one lookup in a checkpoint proves that nothing happened
to a path from some version up to that checkpoint. A watch tries the newest tree first, and then eight checkpoints at a time, closing in on the next change.
Where that gains little, it reads ever further before it searches again. A filter of paths in each commit or checkpoint was only argued: it would cost every write.

Simulated time, a new server, a path 11 deep whose directories share a pack (`go test ./internal/maintenance/recovery -run Measure -v -commits N`):

| path | 100,000 commits | 2.8 million, half a day |
|---|---|---|
| never changed | 0.08 s | 0.02 s |
| changed ten times | 3.2 s | 4.0 s |
| changed by every commit | 34 s | |

The first attempt at a busy path read 512 commits and waited for all of them. It reached only 700 to 900 a second, presumably because each batch waited for its
slowest request. A sliding window of 128 reaches 2,900, and holds less memory. The second column was measured with the batches, before that change.

**The limit.** While a path does not exist, only its nearest ancestor's stamp can vouch for it. If that ancestor is busy, every commit is read, which would take
half an hour for a day. A directory's mtime would help, but a user can set it back. [Its change time](each-way-in.md) later did.
