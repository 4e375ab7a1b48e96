# After a restore, `status` blamed checkpoints for the backup's age

**Found by** an independent test of 2802e2b1, of the known issues.

**Cause.** A new committer counts the time that its tail has waited by the commits' dates, and a restored tree begins with a commit that has the backup's date.

**Fix.** A commit from before a recovery or a restore makes a checkpoint due at once, and no more than that.

**Test.** `TestCheckpointsAreNotBehindByTheAgeOfABackup`.
