# A user's jobs conflicted over a directory that each had made

**Found by** an independent test of the fixes to tasks.

**How it showed.** Two jobs ran `umask 027; mkdir -p results`. One had read another group's input, and the second to end exited 5.

**Cause.** [An earlier fix](users-renamed-and-edited-copy-gets-the-primary-group.md) narrowed that one's directory by its mode alone.

**Fix.** A directory is narrowed only if it has the other's name too.

**Test.** `workspace.TestAUsersCopyThatHasLostItsNameTooIsOpenedToNoGroup`.

**Cost.** A directory that `tar` has copied, and that is then both renamed and changed, has the user's own group.
