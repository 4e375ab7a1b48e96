# A busy user's task missed its `mv`

**Found by** reading the code, in a search for what depends on time.

**How it showed.** Once listings had waited for a second, as after a `find` or on a starved machine, [the move of a directory with an open file](users-task-loses-output-after-moving-its-directory.md) went unnoticed, and later writes were lost.
Nor was an `rm` heeded then, so that a sound task could fail.

**Cause.** The bound on the time that listings wait came before everything else.

**Fix.** At first it did not apply to programs called `mv` and `rm`. The bound has since [gone altogether](../a-test-of-tasks-and-modes.md), and those names with it.

**Test.** `workspace.TestAMoverIsHeededUnderAnyName`.

**Cost.** In a user's task, each listing waits for a look if it is of an input directory in which the task has written.
