# A repeated commit landed after its lock was lost

**Found by** an independent test that records clients' requests.

**How it showed.** A transaction under a lock ended in doubt, and the lock was lost. Each repeat was `ErrUnknown`. Once the lock was closed, the repeat was applied over the next holder's update.

**Cause.** A repeat took the identity of the first attempt, and the client's present fence.

**Fix.** A ticket remembers the locks that it was first sent under (`conn/samelocks.go`). If one has been lost or released since, the repeat only asks for the outcome, with an operation that is always refused.

The same mistake worked the other way too. A repeat could be told that its first attempt had been fenced, and took that for the end of the client's new lease. It is now sent once more.

**Test.** `clustertest.TestARepeatedCommitIsNotAppliedOnceItsLockIsLost` and `TestARepeatThatIsToldOfAnOldLeaseKeepsTheNewOne`.

**Cost.** The release of any lock of the client has such a repeat fail with `ErrFenced`, since nothing says which lock a write relied on.
