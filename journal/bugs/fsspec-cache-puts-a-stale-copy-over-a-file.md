# An append through fsspec's cache dropped a file's bytes

**Found by** reading fsspec's caches.

**How it showed.** Under `simplecache::` or `filecache::`, the modes `a` and `r+` put a stale local copy over the file. With fsspec 2024.12, `r+` saved nothing, with no error. `x` looked only in the cache.

**Cause.** A cache saves by uploading its whole local copy, whatever the mode.

**Fix.** A cache writes only with `w`. The other modes evict its copy, and open the tree's file. `fsspec.open_files` refuses them, since it uploads all its files together.
The first try evicted only at the open. An independent test showed that a read before the close left the former bytes cached, so the close evicts too.

**Test.** `test_a_cache_replaces_a_file_only_with_w`, `test_a_cache_shows_what_it_has_saved`.
