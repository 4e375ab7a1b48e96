# The transaction of an fsspec wrapper committed a part

**Found by** following an independent test's lead about `blockcache::`.

**How it showed.** In the transaction of a cache or of `dir::`, removals took effect at once, and so did writes under `filecache::` and `dir::`. Under `blockcache::` a write was refused, with advice to use a transaction.

**Cause.** Each wrapper has a transaction of its own, of which the file system beneath it knows nothing.

**Fix.** A wrapper's transaction is the tree's. That waits for a cache's open file as for its own, and evicts the cache's copies when it ends. `ls` under `simplecache::` no longer shows a transaction's files.
The first try evicted each copy at its close. An independent test showed that a loop which read and rewrote an index then lost lines, and that the cache kept the former bytes after the commit.

**Test.** `test_a_wrappers_transaction_is_the_trees`, `test_a_transaction_waits_for_a_caches_file`, `test_the_simple_cache_shows_a_transaction_its_files`.
