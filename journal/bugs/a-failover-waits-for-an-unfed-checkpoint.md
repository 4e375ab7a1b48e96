# A failover waits for a checkpoint that was not fed

**Who found it.** The [ten-minute run](../where-the-time-goes.md) through 4,000 mounts.

**How it showed.** After the committer's power was cut, writes stopped for 4.2 s, where about 0.6 is usual. Both other members had the last commit, which had just announced a checkpoint. The new leader asked the store again and again for a block, and was told that it was missing.
No answer was wrong. It happened in one power cut of eight.

**Cause.** A committer announced a checkpoint once its packs were stored, whether or not they had been fed to a member. A new committer needs the index of the newest checkpoint's reply cache before it commits.
If only the dead one had that pack in memory, everybody waited until the store showed it, which the `hostile` store may delay for 10 s. 2802e2b1 has the same code. The run's logs do not name the block: the cause is from its counters, the code and the test.

**Mend.** While the packs are being stored, the committer asks the other members for that index until one has it. The feed is in order, and the catalog's packs come last, so as a rule that member has the other packs too.
The question is `Ask`, which servers of 2802e2b1 answer. The committer does not wait for a member that fails to answer, or if its tail already slows commits, and never for more than 2 s.

**Cost.** A checkpoint is announced later by as much as the feed is slower than the store. If no other member answers at all, it takes 0.3 s at most. Commits do not wait.

**What is left.** A takeover can still wait for the store if no member was fed within those 2 s, or the tail was nearly full: `commit.TestAFailoverDoesNotWaitForACheckpointThatNobodyWasFed` is marked as expected to fail. The mend has not been run on 4,000 mounts.
Not tried: building the reply cache from the checkpoint before, and the commits since. It would need no wait, but it would have to be shown that the collector keeps that one's segments.

**Tests.** `commit.TestAFailoverDoesNotWaitForTheStoreToShowACheckpoint` has a slow feed, and fails without the wait. `commit.TestACheckpointIsAnnouncedThoughNobodyIsFed` and `peer.TestACheckpointWaitsOnlyForAMemberThatAnswers` show its bounds.
