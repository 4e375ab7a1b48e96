# A lock's holder could not repeat a commit

**Found by** an independent attempt to break the fix of repeated commits.

**How it showed.** Every repeat of a `Tx` in doubt was `ErrUnknown` if its client held a lock, though the program had written nothing since.

**Cause.** Renewals took the client's sequences, so the servers forgot the outcome.

**Fix.** Renewals of locks, pins and write leases go under the link's own identity.

**Test.** `TestUpkeepInTheBackgroundTakesNoSequenceOfItsClient`.

**Cost.** One more entry in the reply cache for each such client.
