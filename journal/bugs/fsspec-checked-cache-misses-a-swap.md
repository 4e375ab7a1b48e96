# fsspec's checked cache missed a swap of two directories

**Found by** an independent test of the Python package.

**How it showed.** `filecache` with `check_files=True` gave the other sample's bytes.

**Cause.** `ukey` hashes `info`, which was the same for two files of one size and one commit.

**Fix.** `info` has the entry's id.

**Test.** `test_swapped_files_have_other_keys`, in `python/tests`.

**Cost.** Such caches fetch each file once more.
