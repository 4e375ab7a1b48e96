# fsspec's `put` split a run that was moved meanwhile

**Found by** an independent test of the clients.

**How it showed.** A private directory was moved while `fs.put` filled it. The call succeeded, and the rest of the files lay in a new directory that all could read.

**Cause.** Each file was put by its path, with its missing parents. So it was in `write_many`, and in each commit of a `copy` or `mv` of over 1,000 paths.

**Fix.** Such a call remembers in which version each directory was there (`_anchors.py`), and each later write is guarded by the deepest of those on its way.
`put` learns that from the commit that makes its directories. `write_many` looks each directory up once.
An independent test showed that this missed those which `write_many` makes itself, so the bridge also notes where its puts have landed.
To follow the move instead, as an open file does, would publish half a run in the place that it was moved to, with no error.

**Test.** `test_a_long_write_never_makes_its_directory_again` and `test_write_many_does_not_split_a_directory_that_it_has_made`.

**Cost.** A `put` of a list takes one more commit. In a directory that `write_many` makes, the files that are sent before the first is answered have no anchor yet.
