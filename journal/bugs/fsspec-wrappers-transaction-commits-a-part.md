# The transaction of an fsspec wrapper committed a part

**Found by** following an independent test's lead about `blockcache::`.

**How it showed.** In the transaction of a cache or of `dir::`, removals took effect at once, and so did writes under `filecache::` and `dir::`. Under `blockcache::` a write was refused, with advice to use a transaction.

**Cause.** Each wrapper has a transaction of its own, of which the file system beneath it knows nothing.

**Fix.** A wrapper's transaction is the tree's. That waits for a cache's open file as for its own, and a cache keeps no copy that is not committed. So `ls` and reads under `simplecache::` no longer show a transaction's files.

**Test.** `test_a_wrappers_transaction_is_the_trees`, `test_a_transaction_waits_for_a_caches_file`.
