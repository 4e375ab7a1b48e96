# A lock showed old bytes after an outage

**Found by** an independent test of mounts under faults.

**How it showed.** After a stall longer than `--timeout`, two holders of a lock took the same number from a ledger.

**Cause.** A handle cannot move on to newer bytes while a save is in doubt. The lock and later opens succeeded all the same.

**Fix.** A save with no edits is no longer in the way. For any other, a lock, a lookup and an open first send it again, carefully, and fail if that has no answer. A refusal as a conflict shows that the newer bytes lack it.

**Test.** `TestASaveInDoubtHidesNothingFromALockOrAnOpen`.

**Cost.** While only the store is out, such a file cannot be looked up on that mount.
