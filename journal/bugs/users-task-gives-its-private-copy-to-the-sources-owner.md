# A user's task gave its private copy to the owner of the source

**Found by** an independent test of the fixes to tasks.

**How it showed.** In a user namespace, `cp -a t mine; chmod 600 mine; echo used >>t` published `mine` as belonging to the owner of `t`.

**Cause.** The [fix for moves](rename-in-a-users-task-changes-owner-and-group.md) took a file that was changed in place for one that had left its name, and so each copy for the move.

**Fix.** A program's copy counts as a move only if its source was a directory that is gone, or was in one, and if it has that source's mode. Overlayfs moves all else itself.

**Test.** `workspace.TestAUsersTaskKeepsOwners`.

**Cost.** What a user's task moves with its directory, and then gives another mode, becomes the user's. It keeps its group.
