# Small writes beneath clones exhaust every server's memory

**How it showed.** 1,500 empty files, each at the bottom of a clone of a deep and crowded directory, took all three servers to 1.6 GB. Each counted as 700 bytes of the tail.

**Cause.** One-step writes were not metered. The others had 256 KiB free, and a copied leaf counted for a fifth of what it keeps alive. Only the committer that made a commit knew its work.

**Fix.** Every `namespace.Editor` counts, also those that work side by side and those that replay. A copy is charged to the tail if it adds a dirty node: if its original is
checkpointed, or is shared with a clone. A node learns that it is shared from the clone, or from the copy of its parent. A copy that only replaces the last commit's costs time alone,
so the tail needs no allowance. A token's one-step writes now wait for the next batch too, and the limit on one write stops it in the middle of a path.

**Tests.** `clonework_test.go`, `TestEveryServerWeighsTheNodesThatATailMakesDirty` and `TestWritesToOneDirectoryAreNotWeighedForItsPathEachTime` in `engine/commit`.

**Cost.** Writes that are scattered over a cold tree weigh what they really take, so they bring checkpoints forward. Each write takes a lock twice, to be charged.
At 8,000 operations a second, no batch of `lab`, `moves` or `bigdir` used over a sixtieth of its token's share of work, and a write added 40 to 200 bytes of dirty nodes.
