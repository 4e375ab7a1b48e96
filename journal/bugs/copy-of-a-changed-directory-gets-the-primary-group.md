# A user's copy of a directory that the task had changed got the primary group

**Found by** `workspace.TestAUsersTaskOpensNothingToAnotherGroup`, on a loaded machine.

**How it showed.** After `echo 1 >d/new; cp -rp d e` in a user's task, `e` was sometimes 0750 in the primary group, not in that of `d`.

**Cause.** Once `d` is changed, only its atime tells the source of a copy. Overlayfs makes its own copy of `d` in its work directory, which lacked the layer's `chattr +A`.
So a walk of the layer by the supervisor, between the two commands, changed that atime. The first guess, two times in one tick of the clock, was wrong.

**Fix.** The work directory gets the flag too. The walks use `O_NOATIME`, since not every disk has the flag.

**Test.** [One rule](../no-origins.md) has since replaced this fix. Its test is `workspace.TestTheGroupOfANewEntry`.

**Cost.** None.
