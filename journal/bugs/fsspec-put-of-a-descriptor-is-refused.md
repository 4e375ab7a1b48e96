# fsspec's `put` refused the name of a descriptor

**Found by** an independent test of the mends of copies and marks.

**How it showed.** `fs.put("/dev/fd/5", path)` raised `ValueError`.

**Cause.** Since [the mend for modes](fsspec-put-opens-private-files.md), the child process opens the source, and refuses its own descriptors.

**Fix.** Python gives such a name as `/proc/PID/fd/N`. That serves `upload`, and `download` into a pipe, too.

**Test.** `test_a_descriptors_name_means_the_callers_file`, in `python/tests`.

**Cost.** It is still refused on macOS.
