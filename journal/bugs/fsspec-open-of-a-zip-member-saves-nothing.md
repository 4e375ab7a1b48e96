# A block of `fsspec.open("zip://...")` ended well, and saved nothing

**Found by** trying the plain uses of `zip://`.

**How it showed.** A script kept the result of `fsspec.open` in a variable. It exited 0, and the tree had no archive. Without the variable, a save that failed raised nothing.

**Cause.** Nobody closes the archive that `fsspec.open` opens. Its finalizer saved it, which may run too late, and whose errors Python only prints.

**Fix.** The close of the one member for which an archive was opened closes that too. An archive with several members still needs its own `close`: at the interpreter's end, nothing tells whether all have been written.

**Test.** `test_a_members_block_saves_the_archive_that_was_opened_for_it`.
