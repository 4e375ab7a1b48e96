# A forked child uploaded a part through fsspec's cache

**Found by** an independent test of the fixes to Python, and the dropped file by reading beside it.

**How it showed.** A program forked within the block of a `simplecache::` file. A child that exited 0 uploaded what had been written so far, and one that failed removed the parent's local file.
A text file of a cache that was never closed was uploaded when it was collected.

**Cause.** A cache's file is local, and is uploaded by whoever closes it.

**Fix.** It remembers its process, and no other may upload or remove it. `_hooks._abandon` is the one way to give it up, also when its text wrapper is dropped.

**Test.** `test_a_forked_child_may_exit_within_its_parents_block`, and a row of `test_an_exit_succeeds_only_if_all_is_saved`.

**Left.** Without `cache_storage`, fsspec itself removes the cache at the child's exit, on any file system. The parent's `close` then raises.
