# An outage of over ten minutes made writes "unknown"

**Found by** a lead from an independent test of 2802e2b1, of the core.

**How it showed.** In a test, a write in doubt was repeated after an outage of an hour, and after the next checkpoint. It was told that its outcome was forgotten.

**Cause.** The reply cache aged by the times of commits, though no client could ask during the outage.

**Fix.** For ten minutes after an outage, its length does not count towards an outcome's age.

**Test.** `TestAnOutageDoesNotAgeAnOutcome`.
