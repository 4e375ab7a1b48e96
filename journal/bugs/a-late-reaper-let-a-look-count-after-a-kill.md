# A killed command's output passed for whole if its death was heard late

**Found by** running the tests of tasks with random stalls of up to half a second, built into the supervisor and preloaded into the shell.

**How it showed.** `TestWhatAKilledCommandHadOpenIsUnfinished` published half a file as whole.

**Cause.** A look after the command's death finds its files closed. The note of that is held back for one turn, and dropped if the reaper has told of the death by then. On a starved machine it may not have.

**Fix.** Before a note is kept, `/proc` is asked whether the command is alive.

**Test.** `workspace.TestNoLookCountsAfterTheCommandsDeath`.

**Cost.** Four small reads of `/proc` for each look.
