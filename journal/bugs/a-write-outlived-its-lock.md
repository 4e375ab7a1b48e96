# A write that was on its way committed after its lock was released

**How it showed.** One goroutine's `Put` was delayed while another released the lock. It replaced the next holder's write.

**Cause.** Only a write that had already ended in `ErrUnknown` raised the fence's generation.

**Fix.** A release or downgrade waits for the client's writes that are on their way. Each then has an outcome, or has raised the generation.

**Test.** `clustertest.TestAWriteThatIsOnItsWayDoesNotCommitAfterItsLockIsReleased`.

**Cost.** On a busy client, a release takes up to one commit longer.

**Rejected.** Raising the generation at each release would fail the writes of every other job on the mount.
