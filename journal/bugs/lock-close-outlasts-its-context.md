# `Lock.Close` outlasted its context

**Found by** an independent test of the SDK.

**How it showed.** In an outage, `Close` with a deadline of a second returned only when the outage ended, if another goroutine was in `Acquire`.

**Cause.** `Close`, `Release`, `Test` and `Fence` waited with no bound for a mutex that is held during a request.

**Fix.** `Test` and `Fence` no longer need it. A release that runs out of time notes its range as given up, and whoever has the mutex next acts on that first. An `Acquire` that it overtook asks again.

**What else was considered.** A plain release in a goroutine could take away a range that the owner had acquired again meanwhile.

**Test.** `TestNoCallOfALockWaitsBeyondItsContextForAnother`.

**Cost.** None.
