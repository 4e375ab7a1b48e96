# A restore could not be run again beside a follower

**Found by** an independent test of the operator's tools.

**How it showed.** After an interruption the same `backup restore` exited with 4 for good, since the follower had taken a newer backup.

**Cause.** A restore could move on to a newer backup, but knew its earlier claims only in memory. It took the first run's marker for a stranger's.

**Fix.** The marker says which tree and era it is of. A restore without `--id` takes over if all markers agree with its own and the log has nothing of a later era, which servers would have written.
It deletes the other run's commits at its end. A run that may have copied flawed packs leaves the old, plain marker, which nobody takes over.

**Test.** `TestARestoreThatWasCutShortGoesOnWithANewerBackup`.
