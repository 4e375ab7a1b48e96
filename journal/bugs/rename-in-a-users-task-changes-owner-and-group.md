# A move in a user's task changed the owner and group

**Found by** an independent test of tasks.

**How it showed.** In a user namespace, `mv` gave a file or a directory to the task's user and primary group, with the same mode. That broke P80.

**Cause.** There every entry seems to be the user's, and a move is a copy. The stored owner was given back only to what had stayed at its path.

**Fix.** The pinned mount shows each entry's id, owner and group as an attribute, which the copies of overlayfs and of `mv` take along. If that id has left its old name, the entry was moved, and gets both back.
Otherwise it is a copy, and gets only the group, as with `cp -a`. Symlinks and FIFOs can have no such attribute, and are known by target and time. An entry that named no owner still names none.

A path in the attribute would have saved a listing, but a long one would not fit beside other attributes on ext4.

**Test.** `workspace.TestAUsersTaskKeepsOwners`.

**Cost.** Programs see the attribute. A task that has made such copies lists the directories that it has removed. A program that moves a directory without its attributes makes new files, which are the user's.
