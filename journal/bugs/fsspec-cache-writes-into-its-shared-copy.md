# A write through a cache of fsspec emptied the copy that others were using

**Found by** an independent test of the clients.

**How it showed.** Under `simplecache::` or `filecache::`, a filter that read a file and wrote it again saved an empty file. Two writers saved a mix, and a reader got a part. In a transaction, a block that raised made the cache forget an earlier write.

**Cause.** fsspec opens the cache's one copy of a path for writing, in place. `fsspec.open_files` also uploaded each file once before it was flushed, so the tree had a part for a moment.

**Fix.** Each writer has a local file of its own, which takes the copy's place after its one upload.

**Test.** `test_each_writer_of_a_cache_has_a_file_of_its_own`, `test_the_simple_cache_shows_a_transaction_its_files`, `test_a_cache_saves_each_of_several_files_once`.
