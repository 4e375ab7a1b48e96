# A task read a part through a mount beyond its token

**Found by** an independent test of 2802e2b1, as a lab would use it.

**How it showed.** The node had a mount of a directory that the task's token might not read. The task read an unfinished file there, and exited 0.

**Cause.** Such a mount was only made read-only, and so showed the live tree.

**Fix.** It is sealed, and a call there fails the task.

**Test.** `workspace.TestATaskCannotUseAMountOfWhatItMayNotRead`.

**Cost.** A task's token must now be able to read all its inputs.
