# `get` wrote through a link that it had made

**Found by** an independent attempt to break the fixes to Python.

**How it showed.** A link was fetched, and then replaced by a directory in the tree. A second `get` overwrote a file outside its destination.

**Cause.** Files were fetched by their full local paths.

**Fix.** A `get` is refused, before it writes, if a link beneath its destination lies on the way to a file.

**Test.** `test_a_directory_keeps_its_shape_and_its_links` in `python/tests/test_fsspec_calls.py`.

**Cost.** That holds for a link that the user has made, too.
