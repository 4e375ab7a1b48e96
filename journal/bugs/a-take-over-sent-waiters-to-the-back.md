# A take-over sent a lock's waiters to the back of the queue

**Found by** an independent test of 2802e2b1, of the mount.

**How it showed.** The job that had waited longest got the lock last, after its mount was replaced.

**Cause.** A take-over interrupts each wait, which leaves the committer's queue. The next process asked again, at the back.

**Mend.** The mount keeps the version in which the wait began, and the repeated request names it and gets that place. To hand the claim over while it waits would need the next process to handle a grant that comes in between.
A lock that is released during the pause itself still goes to the next waiter.

**Test.** `mount.TestAWaiterKeepsItsPlaceThroughATakeOver`.
