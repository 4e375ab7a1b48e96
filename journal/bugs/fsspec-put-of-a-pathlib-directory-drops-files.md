# A `put` of a `pathlib` directory dropped files

**Found by** an independent test of the clients.

**How it showed.** `fs.put(Path(...), recursive=True)` flattened the directory, and kept one of the files that shared a name. So did `get` and `copy`.

**Cause.** As in fsspec's base class, whatever was not a string counted as a list.

**Fix.** A path is one source. A list whose files would land on one place is refused.

**Test.** `test_a_directory_keeps_its_shape_and_its_links` in `python/tests/test_fsspec_calls.py`.

**Cost.** Such a list now raises `ValueError`.
