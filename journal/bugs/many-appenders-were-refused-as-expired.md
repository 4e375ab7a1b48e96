# Many appenders were refused as expired

**Found by** an independent test of 2802e2b1, on limits.

**How it showed.** With 12,000 workers and no fault, a quarter of the appends to one log failed: the file no longer told whether an earlier try was applied. There had been none.

**Cause.** Over 4,096 others saved while each save was queued, so the entry forgot further than the save's `since`. The client tried only once more.

**Fix.** It tries again for as long as no try is in doubt. Each refusal means that thousands of others got through.

A flag for a first try was rejected: a delayed copy of that could follow a `resave` by another process, and append twice.

**Test.** `TestAFirstTryThatABusyFileMayHaveForgottenIsSentUntilItIsApplied`.
