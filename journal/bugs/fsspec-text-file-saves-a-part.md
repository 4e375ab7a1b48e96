# A text file of fsspec saved a part

**Found by** an independent test of the Python package.

**How it showed.** With `fs.open(path, "w")`, a block that raised, or a file that was dropped, replaced the file by what had been written. A file with `autocommit=False` was saved at `close`.

**Cause.** The base class adds a plain `TextIOWrapper`, which closes its file however it ends. `_open` ignored `autocommit`.

**Fix.** `open` adds our own text layer. A dropped wrapper of `fsspec.open` is told by CPython's `_dealloc_warn`. `autocommit=False` is refused outside a transaction.

**Test.** `test_a_close_saves_and_nothing_else_does` and `test_what_would_commit_too_early_is_refused`, in `python/tests`.

**Cost.** None. `with fsspec.open(...)` still closes its file after an error, as the guide says.
