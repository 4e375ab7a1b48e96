# An interrupted `get -r` said "it did not happen"

**How it showed.** That hint followed "after 5917 files were copied". Those had replaced the local files of their names.

**Cause.** It is the hint of every command that ends as unavailable.

**Fix.** `get -r` says that the local directory may have some of the files. Its exit code is still 7, since the tree has not changed and the command can be repeated.

**Test.** `cli/testdata/exit_codes.txt`.

**Cost.** None.
