# A create-only put in an fsspec transaction replaced a file

**Found by** an independent test of the Python package.

**How it showed.** `fs.put(..., mode="create")` replaced a file that another client made before the commit. So did `touch(truncate=False)`.

**Cause.** The base class asks whether the file exists, and then writes with leave to replace.

**Fix.** Both send an exclusive put, so the commit decides.

**Test.** `test_the_commit_decides_a_create`, in `python/tests`.

**Cost.** None.
