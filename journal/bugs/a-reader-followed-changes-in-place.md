# The reader of an unfinished file followed changes in place

**How it showed.** A reader opened a file that somebody held open, and later got `AAAAAAAAAABBBBBBBBBB`, which no version had.

**Cause.** Such a reader caught up with every change, while the reader of a whole file first checked that only appends had happened.

**Fix.** One function serves both, and makes that check.

**Test.** `mount.TestAReaderOfAnUnfinishedFileFollowsOnlyItsGrowth`.

**Cost.** Each growth costs a read of the history. Once a writer goes back to change earlier bytes, its readers elsewhere have to open the file again
to see more.
