# A waiter for a removed lock file lost its other locks

**Found by** an independent attempt to break the mends of the SDK.

**How it showed.** One Go program held `build.lock`, removed it and let go, as many do. Another was waiting for it, and held a lock on a file of its own. That lock was lost, and all its writes failed with `ErrFenced`. At 2802e2b1 they passed.

**Cause.** [A removal ended the lease](../locks-by-path.md) of every waiter too, and a client has one lease for all its locks.

**Fix.** Only holders are fenced. A waiter stays in its queue, but is told that the file has left the tree, and asks for what is at the path by then. Taking it out of the queue in the removal's commit was the other option. An earlier server would then have reported a grant while the lock was still held.

**Test.** `TestAWaiterForARemovedFileAsksAgainAndKeepsItsOtherLocks`.
