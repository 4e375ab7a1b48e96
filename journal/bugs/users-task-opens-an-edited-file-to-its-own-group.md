# A user's task opened an edited file to its own group

**Found by** an independent test of the fixes to tasks.

**How it showed.** In a user namespace, `sed -i` and then `chmod u+x` on a file of mode 0640 published it with the user's primary group.

**Cause.** The [fix for new files](users-task-gives-its-private-file-to-another.md) kept the old group only if the whole mode was the same.

**Fix.** It is also kept if both modes set the group apart. Keeping it always was rejected: a new file of mode 0640 would be opened to the group of a public one that had its name.

**Test.** `workspace.TestAUsersTaskKeepsOwners`.

**Cost.** None. `cp -p`, `gzip` and `tar` still give a new name the user's group, since they are shown no other and take no attribute along.
