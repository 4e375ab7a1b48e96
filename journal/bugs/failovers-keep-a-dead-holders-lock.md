# Repeated failovers keep a dead holder's lock

**Found by** the [simulation](../simulation.md) with rival committers, and then by an independent test on real processes, in which a lock waited 84 s.

**How it showed.** While failovers came under 12 s apart, a dead client kept its lock. It lost that once they had ended.

**Cause.** Each epoch counts a holder's silence from nothing, and adds 4 s in which to find the new committer.

**Fix.** The committer [notes a holder's silence](../dead-mounts.md#waiters-and-failovers) in the lease's row, and the next goes on from there.
It still gives every holder 4 s to find it, which do not count. So epochs of under 6 s may end no lease: in those a live holder cannot be told from a dead one.

**Test.** `TestADeadHolderLosesItsLockThroughRepeatedFailovers` and `TestAHolderThatWasHeardAgainHasItsWholeLeaseAfterAFailover`.
