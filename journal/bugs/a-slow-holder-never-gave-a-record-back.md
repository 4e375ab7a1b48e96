# A holder with a slow disk never gave a final record back

**Found by** an independent attempt to break the mends of the servers. It was never released.

**How it showed.** One member of three was down, and another rebooted cleanly. The survivor's syncs took 3 s. The rebooted member never rejoined, so nothing was served. At 2802e2b1 it rejoined at once.

**Cause.** A holder now [notes on its disk](../one-rule-for-a-memo.md) that it gives a record out. The call for the record gives up after 0.4 to 3 s, and each repeat waited for a new write of its own.

**Fix.** The holder writes its note once, and a repeat waits only for that write.

**Test.** `TestAHolderWithASlowDiskGivesARecordBack`.
