# The stage of an abandoned task was never collected

**Found by** reading the code.

**How it showed.** The collector took a task for dead just before that made its stage. The task then died, and its stage stayed for good.

**Cause.** The collector finds a stage only by its task's name on the directory.

**Fix.** The write that makes a stage also names the task.

**Test.** `workspace.TestAStageThatIsMadeAfterItsTaskWasAbandonedIsCollected`.

**Cost.** At most one more commit for a staged task.
