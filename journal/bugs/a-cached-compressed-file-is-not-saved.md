# A compressed file was not saved through fsspec's caches

**Found by** an independent test of the clients.

**How it showed.** Under `simplecache::` or `filecache::`, the `close` of a file with `compression="gzip"` succeeded, and saved nothing.

**Cause.** The cache uploads its local file when that is closed, and a compressor does not close the file that it is given. The wrapped codecs knew only our own files.

**Fix.** They now wrap a cache's local file as one of ours (`_caches.Cached`).

**Test.** `test_the_close_of_a_compressed_file_saves_it_through_a_cache`.

**Cost.** None.
