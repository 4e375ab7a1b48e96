# fsspec's `rsync` deleted a run that was swapped in

**Found by** an independent test of 2802e2b1's deletes.

**How it showed.** While `rsync(delete_missing=True)` copied, another client renamed a new run into place. All its files went to the trash, with no error. pyarrow's `delete_dir_contents` took a file that had been moved over a listed name.

**Cause.** Both list, and then remove by name. `fs.rm` sent a version only for its own patterns, and a copy replaced whatever was there.

**Fix.** A file system remembers the versions of its listings, and a removal of a listed name goes by that. Each copy of `rsync` requires the id that it has listed, or a free name. See [the decision](../fsspec-removes-what-it-listed.md).

**Test.** `test_rsync_takes_only_what_it_has_listed`, `test_a_removal_takes_only_what_was_listed`, `test_a_removal_takes_what_its_program_knows_of` and `test_pyarrow_empties_only_what_it_has_listed`.
