# One fsspec call read several versions

**Found by** an independent test of the Python package.

**How it showed.** Beside a busy writer, `get` and `copy` into a directory that existed, and `cat` of many files, gave a state that never was.

**Cause.** Each file was read from the newest version.

**Fix.** `get`, `copy`, `cat`, `cat_ranges`, `sizes`, `walk`, `tree` and `expand_path` hold one version for the call.

**Test.** `test_a_call_reads_one_version`, in `python/tests`.

**Cost.** One more request, which has mounts with open files asked, and a pin if the call takes seconds. Such a call does not wait for a file that is being written.
