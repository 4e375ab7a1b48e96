# A task wrote around its commit, through a mount that it might not read

**Found by** an independent test of tasks.

**How it showed.** The machine had a mount of a directory in which the task's token had no right. The command overwrote a file there and failed, and the part stayed in the tree. That broke P94.

**Cause.** The view has nothing for such a mount, so it was left as it was, like one of another tree.

**Fix.** It is read-only in the task, or is sealed if that fails.

**Test.** `workspace.TestATaskCannotWriteThroughAMountOfWhatItMayNotRead`.

**Cost.** None. What the command reads there is still live, and not of its version.
