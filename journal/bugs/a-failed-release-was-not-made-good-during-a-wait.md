# A failed release was not made good during a wait

**How it showed.** An owner gave up one range with a `Release` that failed, and waited for another, just before or just after. The holder of that one waited for the first.
Neither ever woke, although such a range is to be released in the background.

**Cause.** The repair of a lock did nothing while any call waited, and the servers let an owner who waits keep all that they think it holds.

**Fix.** A repair spares only a wait that began with the last change of the lock. A wait that begins while the servers may disagree first tells them what is held.

**Test.** `clustertest.TestAFailedReleaseIsMadeGoodWhileItsOwnerWaits`.

**Cost.** One more write before such a wait. A wait that a repair ends goes to the back of the queue, as it does after a release that succeeds.
