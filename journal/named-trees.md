# A tree of its own for each named version

**The problem.** A name kept its version's checkpoint and up to 4 s of everybody's commits. Eleven names on a 1 MB tree that was constantly overwritten
kept 429 MB, and the first `stat` at each fetched 41 MB.

**What was built** (12e91e1). Naming adds a row to a queue in the catalog. A minute later the server that collects replays the version, writes
out what is not in blocks, waits until the store shows that, and commits the root in place of the queue's row. `maintenance/gc/names.go` says why that is safe beside collections.

| `go test ./internal/maintenance/gc -large -run 'LetsGo\|OldNames' -v`: the hostile store, in simulated time | |
|---|---|
| Eleven names on a 0.99 MB tree, overwritten 10,000 times a second | the whole bucket is 14.0 MB |
| 8,760 names: blocks traced by a full collection, and by a routine one | 44,246 and 1 |
| A server with nothing cached and no peers reads a file at depth 4, at 20 of those names | 0.44 s on average, 0.63 s at most |

The last figure is one request for each level of the catalog and of the path, so a deeper path takes about 30 ms more for each directory.

**Options that were only argued.**

- *Make a checkpoint at each name.* It holds up the committer's own checkpoints, and cannot serve a name given to an older version.
- *Record the tree as one more checkpoint.* Opening and tracing would need no change. But the horizon could land on it, and it has no catalog or trash, and
  running servers are built on the real checkpoint before it.
- *Write it only when the horizon passes.* That costs no space, but a day's names would still be slow to open.
- *Write it at once.* `bench lab` names a version each second and releases it after ten. Each would cost as much as a checkpoint. Hence the delay,
  which is half the history if that is shorter.

A routine collection still reads one catalog row for each name. Names are written 64 at a time, and each round waits up to 10 s for the store. If they
are made faster than that for long, `status` says so; naming is not slowed.

**Saying what is late.** Counting failures misses a collection that hangs, and a server that has it turned off. So every server works out from the catalog, twice
a minute, what work is waiting. Expiry and names are dated by the catalog. How long a collection has been owed is kept in memory, so a restart of every server resets it.
