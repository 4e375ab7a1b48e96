# A forced task opened a private directory

**Found by** an independent test of tasks.

**How it showed.** A directory was made 0700, with another owner, after a task began. `--publish --force` put back the old mode and owner, and removed an attribute. That broke P94 and P80.

**Cause.** Force compared the metadata that overlayfs had copied with the newest entry, so another's change passed for the task's.

**Fix.** Only what differs from the task's own version is set. See [forcing a task](../forcing-a-task.md).

The first fix took a mode as one value, so a task's `chmod u+x` still undid another's `chmod 600`. So did a move in a user's task, which is a copy.
Now the rights that another has taken away stay away in both cases.

**Test.** `workspace.TestForce`, `TestForceKeepsPrivateWhatAUsersTaskHasMoved` and `TestForceWinsItsConflictsAndChangesNothingElse`.

**Cost.** A failed task looks up the entries that it covers, for up to 10 s, and keeps them with its work.
