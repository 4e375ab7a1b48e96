# An outage used up the minute in which a move is guarded

**Found by** an independent test of what keeps and deletes data.

**How it showed.** A move waited through 63 s without a quorum. `coppice rm -r`, begun a second after the move was acknowledged, took the file with no question.

**Cause.** A move has the time at which its commit was begun, and the client compared that with the present.

**Fix.** The committer decides, and leaves downtime out. See [arrivals.md](../arrivals.md#the-last-minute).

**Rejected.** To send the downtime with the answer to the review. Just after an outage, no commit has recorded it yet.

**Test.** `commit.TestAnOutageDoesNotUseUpTheMinuteOfAnArrival`.

**Cost.** A review of a path that any older move has touched takes one more commit. Idle time before a restart counts as downtime, so `rm -r` may then ask about an old move.
