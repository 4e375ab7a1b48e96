# A task's output landed in another group's directory

**Found by** an independent test of tasks.

**How it showed.** Two tasks each made `out` with mode 0750, for different groups. Both exited 0, and the second one's files lay in the first one's directory. That broke P94.

**Cause.** New directories were joined by name and mode alone.

**Fix.** Group, owner and attributes must agree too, or it is a conflict. The owners may differ if the group has all of the owner's rights, so that a project's members can still each run `mkdir -p`.

**Test.** `workspace.TestDirectoriesAreJoinedOnlyIfTheyAdmitTheSameUsers`.

**Cost.** Such tasks exit 5.
