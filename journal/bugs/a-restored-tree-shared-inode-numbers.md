# A restored tree had the inode numbers of the tree that was moved aside

**How it showed.** After `mv run run.old` and a restore of `/run`, `diff -r` found the trees equal, and a process that locked a file in each held only
one lock.

**Cause.** The number was a hash of the path and the entry's own stamp. A restore keeps the stamps beneath its top, and a node keeps its number
through a move.

**Fix.** The hash takes the latest stamp along the whole path.

**Test.** `mount.TestARestoredTreeHasInodeNumbersOfItsOwn`.

**Cost.** Nothing that we know of.
