# A restore started the servers, and then refused its backup

**Found by** an independent attempt to break the mends.

**How it showed.** A prune began while `backup restore --accept-loss` ran, and the restore had missed an object. It exited 11 and asked for another place, but the servers had the tree, with the losses.

**Cause.** A restore with losses ends with a look at whether a prune explains them. [The start of the servers](a-paused-restore-was-taken-for-dead.md) had been moved ahead of that look.

**Fix.** The look comes just before the start.

**Test.** `backup.TestARestoreWithLossesStartsNoServersIfItsBackupIsPruned`.
