# A block that raised saved a part, through fsspec's wrappers

**Found by** an independent test of the clients.

**How it showed.** A `with` block raised, and its part replaced a whole file. The file was text from `fsspec.open(...).open()`, or lay under one of fsspec's caches.

**Cause.** Those wrappers close what they wrap, and do not say that the block has raised.

**Fix.** `_hooks.py` has the end of each such block discard a file that is bound for a tree: text wrappers, a cache's files, and `open_files`.

**What else was considered.** Writing past the cache would need no hook, but people use a cache to get a file that seeks.

**Test.** `test_a_block_that_raises_saves_nothing_through_fsspecs_wrappers` in `python/tests/test_fsspec_calls.py`.

**Cost.** Six methods of fsspec are replaced. The tests run on its oldest and newest supported releases.
