# The tail keeps what a refused write had made

**How it showed.** `TestHostileWrites` found rounds that kept 16 MiB alive and weighed 0.2 MiB.

**Cause.** An undo only shortened the commit's lists of changes and rows. What lay beyond their ends stayed in memory for as long as the commit was in the tail, and counted for nothing.

**Fix.** An undo clears what it drops, and a commit gives up its spare room as it is sealed.

**Test.** `TestTheTailKeepsNothingOfAWriteThatWasUndone` in `engine/commit`.

**Cost.** None.
