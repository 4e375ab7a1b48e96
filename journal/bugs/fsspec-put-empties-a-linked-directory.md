# `put` stored a linked directory as empty

**Found by** an independent test of the clients.

**How it showed.** A link to a directory was stored as an empty directory. A second `get` of a directory that had a link failed.

**Cause.** The listing did not follow the link, and the step did. `get_file` opened a link as a file.

**Fix.** Recursive calls copy it as a link. A local link to a file is still stored as that file's bytes.

**Test.** `test_a_directory_keeps_its_shape_and_its_links` in `python/tests/test_fsspec_calls.py`.

**Cost.** None.
