# Two mounts held one lock after a recovery

**Found by** an independent test of recovery.

**How it showed.** Under the rule `replicated`, a recovery undid the taking of a lock. Its holder's lease was older and lived on, so it was never told. Another mount took the lock, and both saved under it.

**Cause.** A write's fence named only the lease.

**Fix.** The fence also names the version in which the client's locks last changed, and the committer refuses it if that lies in a gap. Renewals carry it too, so an idle holder learns within seconds.
A version stays in the fence until a later change has had it checked, so a change that was on its way during the recovery hides nothing.

**What else was considered.** Ending every lease in a recovery is simpler, but would fail the jobs that hold locks through a recovery that loses nothing. Ending them only when a loss is known misses a stale copy of the bucket.

**Test.** `TestAFenceIsRefusedOnlyIfItsLockWasUndone` and `TestALockThatARecoveryUndidIsLost`.

**Cost.** A few bytes in each write of a client that has locked. It loses all its locks, not only the undone one. Clients of an older release are not protected.
