# A wait for a lock stood behind a close, deaf to signals

**How it showed.** In review. A program waited for a lock while its mount was releasing one on that file, after a last close. No signal ended the call until that release had ended,
which in an outage takes the whole timeout. Nor did the program join the queue until then, so others could pass it.

**Cause.** A request that may wait [first asks without waiting](a-fast-timer-kept-a-program-from-a-free-lock.md). It did so as `F_SETLK` does, which awaits such releases before it says no.

**Fix.** It joins the queue as soon as it has been refused.

**Test.** `TestASignalEndsAWaitForALockThatALastCloseIsReleasing`.

**Cost.** None.
