# Acquire panicked on a grant under a lease that had been given up

**How it showed.** One goroutine's wait was granted, the lease ended, and a second goroutine's `Acquire` on the same `Lock` left the lease before the
first went on.

**Cause.** Leaving the lease did not count as a change, so the first goroutine took its grant for current.

**Fix.** Whenever a lock leaves its lease, that ends any wait under it.

**Test.** `clustertest.TestAGrantUnderALeaseThatHasBeenGivenUpIsNotHeld`.

**Cost.** Nothing.
