# fsspec took a name with brackets for a pattern

**Found by** an independent test of the Python package.

**How it showed.** `fs.rm("/d/plate[1]", recursive=True)` removed `/d/plate1`.

**Cause.** The base class expands any name that has such a character.

**Fix.** A name is a pattern only if nothing has just that name (`_pairs.py`). That holds for `rm`, `mv`, `copy`, `cat`, `get` and the local side of `put`.

**Test.** `test_a_name_is_no_pattern_if_something_has_it`, in `python/tests`.

**Cost.** A lookup for each pattern.
