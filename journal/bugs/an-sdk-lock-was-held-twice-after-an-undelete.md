# An SDK lock was held twice after an undelete

**Found by** an independent test of the core.

**How it showed.** A job held a lock on a counter, and had read it. The run was removed and undeleted. A second job was granted the lock, and both increments were acknowledged, but the counter was 1.

**Cause.** A removal leaves a lock on the removed file, as Linux does. That is right for a mount, whose writes go to the file. The SDK's go to the path.

**Fix.** [The removal ends the lease of an SDK holder](../locks-by-path.md), unless that client has made it.

**Test.** `TestALockIsLostIfAnotherTakesItsFileOutOfTheTree`.
