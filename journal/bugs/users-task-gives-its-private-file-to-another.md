# A user's task gave its new file to the owner of the old one

**Found by** an independent test of tasks.

**How it showed.** In a user namespace, a task removed another's file and made its own of that name, with mode 0600. That was published as the other's.

**Cause.** Every file at the path of an old one got the old one's owner and group.

**Fix.** Only overlayfs's own copy does. A new file is the user's. It gets the old one's group only if it has the old one's mode too, since the `chgrp` of `sed -i` or an editor leaves no trace there.

**Test.** `workspace.TestAUsersTaskKeepsOwners`.

**Cost.** A file that `sed -i` has replaced is the user's, as on a mount.
