# A slow stream was committed after its lock was released

**Found by** an independent check of a record of clients' requests.

**How it showed.** A `PutFrom` began under a lock, and its source was slow with the first 64 KiB. `Release` did not wait, and the put replaced the next holder's file.

**Cause.** The put counted as on its way only once it had read that much. Removals, restores and guarded copies that look first had the same gap.

**Fix.** Each of these calls counts from its start.

**Test.** `TestAPutThatIsStillUploadingCommitsUnderItsLockOrNever` and `TestAReleaseWaitsForAChangeThatIsStillLooking`.

**Cost.** A release waits for those calls.
