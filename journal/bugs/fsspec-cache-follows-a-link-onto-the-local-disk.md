# fsspec's cache followed a link onto the local disk

**Found by** an independent attempt to break the fixes to Python.

**How it showed.** A read of a tree's symlink through `simplecache::` gave the local file at its target, and a write overwrote that.

**Cause.** The fix for linked directories had `get_file` make a local link. A cache fills itself by that call, and opens the result.

**Fix.** Only a recursive `get` makes links, for what it has found in a directory.

**Test.** `test_a_directory_keeps_its_shape_and_its_links` in `python/tests/test_fsspec_calls.py`.

**Cost.** None.
