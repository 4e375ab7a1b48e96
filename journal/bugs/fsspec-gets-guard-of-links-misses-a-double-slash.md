# The guard of links missed a double slash

**Found by** an independent attempt to break the guard of links.

**How it showed.** With a destination such as `a//b`, `get` still wrote through a linked directory.

**Cause.** It compared paths that were normalised with one that was not.

**Fix.** All are compared as `Path`s.

**Test.** `test_get_follows_no_link_in_its_destination` in `python/tests/test_fsspec_calls.py`.

**Cost.** None.
