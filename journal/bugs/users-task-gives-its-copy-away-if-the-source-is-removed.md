# A user's task gave its copy away if the source was removed

**Found by** an independent test of the fixes to tasks.

**How it showed.** After `cp -a inbox/f mine; echo secret >>mine; rm -r inbox`, the owner of `f` owned `mine`.

**Cause.** [A copy counted as a move](users-task-gives-its-private-copy-to-the-sources-owner.md) if its source's directory had gone and the mode was equal.

**Fix.** That directory must itself have been moved. The file must have its name in it, or else be unchanged and missing there.

**Test.** `workspace.TestAUsersTaskTellsCopiesAndEditsFromMoves`.

**Cost.** After `mv d e; mv e/f g; echo >>g` the file is the user's, with its old group: the layer is the same as after a copy.
