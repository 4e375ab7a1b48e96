# A slow read or a full bucket dropped the last batch

**Found by** an independent test of [the fix for the last batch](old-disks-that-lack-one-batch-serve-an-older-tree.md), and a reading of that code.

**How it showed.** Members whose disks lacked the last batch went on without it, in three cases: its GET stalled for 3 s while listings worked; the bucket was full; or the rule was `replicated` and the root carried commits.

**Cause.** Each case was treated as if there were no such batch.

**Fix.** A failed read of the batch fails the look, so writes wait and `status` says why. In a full bucket, an object that the store shows counts as stored. Carried commits are stored with the batch, and the swing drops them.

**Rejected.** To wait for room in a full bucket. It takes commits to make room.

**Tests.** `TestAFaultOfTheStoreDoesNotDropTheLastBatch` and `TestTheLastBatchIsPublishedAfterCommitsThatTheRootCarries` in `engine/rollback`.
