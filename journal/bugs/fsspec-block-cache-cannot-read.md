# A read through `blockcache::` raised `AttributeError`

**Found by** an independent test of the clients.

**How it showed.** Every open for reading failed.

**Cause.** That cache reaches into fsspec's own class of files, which ours are not.

**Fix.** Reads pass by the cache. To give our files those attributes was rejected: the cache keeps blocks from one open to the next, and would mix two versions of a file.

**Test.** `test_the_block_cache_reads_the_tree`.
