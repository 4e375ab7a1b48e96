# An undo brought back another user's deletes

**How it showed.** One user's job removed its lock. Seconds later another ran `rm -rf` on the run, and `trash restore` brought the lock back too.

**Cause.** Removals were grouped by token, which a whole lab shares.

**Fix.** They are grouped by user and machine too, and the command counts what it leaves to others.
That alone would have cut in two a delete that went through the endpoints of two machines. So a write through S3 names its client's address.

**Test.** `clustertest.TestARestoreByPathLeavesWhatOthersOfItsTokenRemoved` and `s3api.TestADeleteIsRecordedAsThatOfTheClientsMachine`.
