# A zip archive that fsspec had closed was not saved

**Found by** an independent test of the clients.

**How it showed.** A script closed its `ZipFileSystem` and exited 0, and the tree had no archive.

**Cause.** fsspec closes the file beneath only when the archive is collected. At the end of the interpreter that is too late.

**Fix.** The archive's `close` closes a file that fsspec has opened in a tree.

**Test.** `test_the_close_of_an_archive_saves_it`.
