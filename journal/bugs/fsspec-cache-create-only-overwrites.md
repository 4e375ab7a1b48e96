# A create-only `pipe` through a cache replaced a file

**Found by** an independent test of the clients.

**How it showed.** `pipe_file(path, data, mode="create")` under `simplecache::` replaced a file, with no error. Under the other caches, two creators could both succeed.

**Cause.** The simple cache drops the mode. The others look first, and then write plainly.

**Fix.** The mode goes with the upload, so the commit decides.

**Test.** `test_a_create_through_a_cache_replaces_nothing`.
