# A changed copy by `tar` was opened to the user's primary group

**Found by** an independent test of the fixes to tasks.

**How it showed.** A user's task copied a lab's file of mode 0640 by `tar`, and appended to the copy. Her primary group could read that. So it could enter a copied directory in which a file was then edited.

**Cause.** A copy was [known only by its times](users-copy-gets-the-primary-group.md). `tar` and `rsync` keep no atime, and the change sets the mtime.

**Fix.** Those programs keep names. A new entry of unknown source that has the name and the readers of another group's entry is opened to neither group.

**Test.** `workspace.TestAUsersCopyThatHasLostItsTimesIsOpenedToNoGroup`.

**Cost.** Under the umask 027, an output that is named like such an input is private, except in a setgid directory.

A copy under another name was [a further bug](users-renamed-and-edited-copy-gets-the-primary-group.md).
