# A dataset lacked the rows of its linked files

**Found by** an independent test of the clients.

**How it showed.** pyarrow read a directory with a symlink in it, and gave fewer rows than through a mount, with no error.

**Cause.** It passes over whatever has another type than `file`, and a link had the type `link`.

**Fix.** A link has the type `file`, and `islink`. Its read fails, and says that it is a link.

**Test.** `test_a_dataset_does_not_pass_over_a_linked_file`.

**Cost.** A program that looked for the type `link` must test `islink`.
