# A compressed file that Python closed was not saved

**Found by** an independent test of the Python package.

**How it showed.** `with fs.open(path, "wb", compression="gzip")` ended without an error, and left no file. So did `fsspec.open(...).open()` with `close`.

**Cause.** A compressor's `close` leaves the file beneath it open. fsspec counts on that being saved when it is collected, and ours is then dropped.

**Fix.** When a file is opened for writing, each entry of fsspec's table of codecs is wrapped. For a file of ours the wrapper returns one whose `close` saves, and which is dropped as ours are. Other files pass through.

**What lost.** To override `open` alone misses `fsspec.open` and the caching file systems, which add the compressor later. The first try gave the compressor the file itself; a dropped zip then wrote to a closed file from its finalizer.

**Test.** `test_a_close_saves_and_nothing_else_does`, in `python/tests`.

**Cost.** The package changes a table of fsspec's. What `open` returns for writing is no `GzipFile`.
