# `AwaitStored` passed over a write that a recovery had undone

**Found by** an independent test that records clients' requests.

**How it showed.** Under the rule `replicated`, a job's write was lost with the members' disks. The job waited through the recovery, wrote again, and `AwaitStored(Seen())` succeeded.

**Cause.** `Seen` is a maximum, and only that one version was checked.

**Fix.** A client remembers its writes that were answered before they were stored (`conn/unstored.go`), and `AwaitStored` checks those too.
A recovery skips at least 4,096 numbers beyond what was stored, so one write stands for all that are nearer than that.

**Test.** `client.TestAWaitForTheBucketFailsIfAnEarlierWriteWasUndone`.

**Cost.** The client's later waits fail too, since a loop that tries again must not be told that all is well. A `Fork` starts afresh. Servers tell only of their last eight recoveries.
