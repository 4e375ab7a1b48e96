# A failover waits for a checkpoint that was not fed

**This is open.**

**Who found it.** The first of two [runs of ten minutes](../where-the-time-goes.md) through 4,000 mounts.

**How it showed.** After the committer's power was cut, writes stopped for 4.2 s, where about 0.6 is usual. Both other members had the last commit, which had just announced a checkpoint. The new leader asked the store again and again for a block, and was told that it was missing.
No answer was wrong. It happened in one power cut of eight.

**Cause.** A committer announces a checkpoint once its packs are stored, whether or not they have been fed to a member. A new committer needs the index of the newest checkpoint's reply cache before it commits.
If only the dead one had that pack in memory, everybody waits until the store shows it, which the `hostile` store may delay for 10 s. 2802e2b1 has the same code. The run's logs do not name the block: the cause is from its counters, the code and the test.

**Ways to fix it.** Neither was tried, for lack of time.

- Announce a checkpoint only once another member has said that it has the packs, or a second has passed. Feeds have no acknowledgements yet.
- Build the reply cache from the checkpoint that the member is based on, and the commits since. It would have to be shown that the collector keeps that one's segments.

**Test.** `commit.TestAFailoverDoesNotWaitForTheStoreToShowACheckpoint`, which is expected to fail.
