# A `Writer`'s rewrite was no rewrite

**Found by** an independent test of the Go SDK.

**How it showed.** After `Truncate(0)` and a whole write, a dead writer's file stayed unfinished. Two such rewrites were mixed.

**Cause.** Only `Save.rewrite` counted, which a `Writer` never sets.

**Fix.** Any save that empties a file finishes its dead writers, and marks the others. A `Writer` settles no conflicts, so where a mount's save would take the file's place, its save is refused. See [rivals.md](../rivals.md).

**Cost.** Such a save fails with `ErrConflict`, where it used to succeed. To set `Save.rewrite` instead would have needed the right to delete, and failed every `Writer` that appends to a log which another rotates.

**Test.** `clustertest.TestAWriterThatEmptiesAFileRewritesIt` and `TestWritersThatEmptyOneFileShareItUntilOneWouldChangeAnothersBytes`.
