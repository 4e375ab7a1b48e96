# `discard` did not see the damage that `fsck` had named

**How it showed.** With the block in a server's memory it found nothing to do, and after a restart it gave up files that had just been listed. With the pack
missing it timed out. `status` knew nothing of what `fsck` had found.

**Cause.** It read through the caches, and took only a bad hash for damage.

**Fix.** It reads the store as `fsck` does, and waits as long for a missing object. A block that any server still has is written anew, and only the others are
given up. A check's findings go to `status`.

**Test.** `cli.TestDiscardStoresAnewWhatAServerStillHas`, `cli.TestAMissingBlockCanBeDiscarded` and `btree.TestPruneWritesARescuedNodeAnew`.

**Cost.** `discard` always reads the directory from the store, and waits 30 s if a pack is missing.
