# A renamed and edited copy was opened to the user's primary group

**Found by** an independent test of the fixes to tasks.

**How it showed.** A user's task ran `cp -p data mine; sed -i s/a/b/ mine` on a lab's file of mode 0640. Her primary group could read the copy.

**Cause.** That leaves a new inode with new times, a new name and no attribute. So does `umask 027; sed s/a/b/ data >mine`, which rightly has the user's group.
Both programs' `fchown` names the one group that the namespace has, so no call tells them apart either.

**Fix.** The mode is left. A new file of unknown source that has the readers of another group's file is opened to neither group, unless the task's umask gives those readers to every output.

**Test.** `workspace.TestAUsersCopyThatHasLostItsNameTooIsOpenedToNoGroup`.

**Cost.** Once a task has seen such an entry, what gets that mode by a plain `cp`, by `chmod` or by a `umask` within the script is private too, except in a setgid directory.

**What stays open.** If the task starts under the umask 027, the copy is as open as all its outputs. To shut it there would lock a user's own lab out of every result of a job that has listed another group's file.
The marked scenario `users-edited-copy-is-as-open-as-her-outputs` shows it.
