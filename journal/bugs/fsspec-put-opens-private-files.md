# fsspec's `put` and `copy` opened private files

**Found by** an independent test of the Python package.

**How it showed.** A local directory of mode 700 with a small file of mode 600 became 755 and 644. A copy in a transaction opened a directory likewise.

**Cause.** Python read small files itself, and made directories by `makedirs`. Neither carried a mode.

**Fix.** The bridge opens the local entry, as `coppice put` does. `copy` and `get` take each directory whose destination is free in one step, with its mode.

**Test.** `test_private_stays_private`, in `python/tests`.

**Cost.** A temporary file of mode 600 that is put stays private, whatever its size.
