# A changed copy by `tar` was opened to the user's primary group

**Found by** an independent test of the fixes to tasks.

**How it showed.** A user's task copied a lab's file of mode 0640 by `tar`, and appended to the copy. Her primary group could read that. So it could enter a copied directory in which a file was then edited.

**Cause.** A copy was [known only by its times](users-copy-gets-the-primary-group.md). `tar` and `rsync` keep no atime, and the change sets the mtime.

**Fix.** Those programs keep names. A new entry of unknown source that has the name and the readers of another group's entry is opened to neither group.

**Test.** [One rule](../no-origins.md) has since replaced this fix. Its test is `workspace.TestTheGroupOfANewEntry`.

**Cost.** Under the umask 027, an output that is named like such an input is private, except in a setgid directory.

**What stays open.** `cp -p data mine; sed -i s/a/b/ mine` leaves a new inode with new times, a new name and no attribute. So does `umask 027; sed s/a/b/ data >mine`, which rightly has the user's group.
Both programs' `fchown` names the one group that the namespace has, so no call tells them apart either. To shut both would make every output of a job with that umask private, once it has seen another group's file.
The marked scenario `users-renamed-and-edited-copy-gets-the-primary-group` shows it.
