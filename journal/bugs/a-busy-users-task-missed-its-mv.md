# A busy user's task missed its `mv`

**Found by** reading the code, in a search for what depends on time.

**How it showed.** Once listings had waited for a second, as after a `find` or on a starved machine, [the move of a directory with an open file](users-task-loses-output-after-moving-its-directory.md) went unnoticed, and later writes were lost.
Nor was an `rm` heeded then, so that a sound task could fail.

**Cause.** The bound on the time that listings wait came before everything else.

**Fix.** It does not apply to `mv` and `rm`.

**Test.** `workspace.TestMvAndRmAreHeededWhenListingsHaveHadTheirTime`.

**Cost.** A user's `mv` waits for a look at each input directory that it moves and in which the task has written.
