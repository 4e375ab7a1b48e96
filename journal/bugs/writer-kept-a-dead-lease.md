# A Writer kept a write lease that had ended

**How it showed.** After `lease drop`, an open Writer could never save a large change again.

**Cause.** The uploader went on using the lease.

**Fix.** When a lease turns out to have ended, it takes another, and sends again the chunks that are still in the spool. Renewals stop only when a lease has ended, and no longer at any other error.

**Test.** `client/clustertest/dropped_lease_test.go`.

**Cost.** None.

**What remains.** A chunk that had left the spool goes with its lease, and the save fails as expired. That is what dropping a lease is for.
