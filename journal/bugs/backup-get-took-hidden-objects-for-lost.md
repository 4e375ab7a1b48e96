# `backup get` took hidden objects for lost

**Found by** an independent test of the operator's tools.

**How it showed.** Beside a follower, on a store that hides new objects, `backup get` said that a sound backup's objects were missing.

**Cause.** `Choose` waited for the store to settle before it listed, so what it then found could be brand new. The reader takes a first miss in a finished backup for a loss.
`fsck --repair-from` did not wait at all.

**Fix.** `Choose` waits once more if its backup was not listed before the wait. A repair begins no sooner than the settling time after its check did.
That costs 30 s beside a follower, and up to 30 s for each round of a repair.

**Test.** `TestWhatABackupHasJustStoredIsNotTakenForLost`.
