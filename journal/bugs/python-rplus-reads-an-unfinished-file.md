# Python's `r+` read an unfinished file

**Found by** an independent test of the clients.

**How it showed.** `r` refused a dead writer's part, and `r+` read it as the file.

**Cause.** A `Writer` does not look at that.

**Fix.** The bridge refuses the reads of a file that was unfinished when it was opened. Writes and appends still work.

**Test.** `test_no_mode_reads_an_unfinished_file`, in `python/tests`.

**Cost.** None.
