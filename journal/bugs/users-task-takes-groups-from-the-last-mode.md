# A user's task lost the group of a setgid directory

**Found by** an independent test of tasks.

**How it showed.** In a user namespace, a task filled a new directory in a setgid one, and then set its mode to 0750, as `tar` does. Its files were published with the user's primary group.

**Cause.** The kernel is not shown that group, so the task passes it on afterwards. It went by each directory's last mode.

**Fix.** The group is passed down through all new directories, and by one that was setgid when the task began.

**Test.** `workspace.TestAUsersTaskKeepsOwners`.

**Cost.** So it is if the task cleared the bit first. A `chgrp` to the user's primary group still leaves no trace, and is lost.
