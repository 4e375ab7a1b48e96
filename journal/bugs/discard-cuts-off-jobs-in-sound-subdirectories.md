# `discard` cut off the jobs in sound subdirectories

**Found by** an independent test of the operator's tools.

**How it showed.** After a discard of one block of `/runs`, all beneath it had new inode numbers. Working directories were stale, and what a job wrote to an open file went to the trash.

**Cause.** A discard was a copy over the directory, and all that is beneath a copy gets new ids.

**Fix.** `Editor.Mend` links the salvaged directory with the stamp and the identity that it had, and with a new generation, as for a rewritten file. It is logged as an ordinary put of that entry.

**Test.** `TestADamagedBlockIsReportedAndDiscarded` in `cli`.

**Cost.** None.
