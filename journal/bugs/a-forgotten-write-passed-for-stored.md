# A forgotten write passed for stored

**Found by** reading what each bound of the SDK does once it is passed.

**How it showed.** It was not seen on a cluster. A client remembers 16,384 stretches of its writes that were answered before the bucket had them. If a recovery had undone an older one, a wait for the bucket succeeded.

**Cause.** The oldest was dropped without a trace.

**Fix.** The client keeps the span of versions that it has forgotten, and any recovery within that fails the wait.

**Test.** `TestARecoveryAmongForgottenWritesCountsAgainstThem`.
