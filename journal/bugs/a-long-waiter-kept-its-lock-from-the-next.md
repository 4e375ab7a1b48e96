# A mount that had waited long for a lock kept it from the next waiter

**How it showed.** Two mounts waited 10 s for one lock. The first got it, released it, and took it again without waiting, ahead of the second (P34).

**Cause.** A released lock stays with its mount unless it has met another in the last 10 s. That time counted from the refusal before the wait, and only holders are asked.

**Fix.** It counts from the end of the wait.

**Test.** `clustertest.TestALockThatWasLongWaitedForGoesToTheNextWaiter`.
