# fsspec's `put` split a run that was moved meanwhile

**Found by** an independent test of the clients.

**How it showed.** A private directory was moved while `fs.put` filled it. The call succeeded, and the rest of the files lay in a new directory that all could read.

**Cause.** Each file was put by its path, with its missing parents. So it was in `write_many`, and in each commit of a `copy` or `mv` of over 1,000 paths.

**Fix.** Such a call remembers in which version each directory was there (`_anchors.py`), and each later write is guarded by the deepest of those on its way.
`put` learns that from the commit that makes its directories. `write_many` looks each directory up once.
To follow the move instead, as an open file does, would publish half a run in the place that it was moved to, with no error.

**Test.** `test_a_long_write_never_makes_its_directory_again`.

**Cost.** A `put` of a list takes one more commit. `write_many` has no anchor in a directory that it has made itself, which has the default mode anyway.
