# One slow disk kept the register from forming

**Found by** an independent test of the servers under faults of their disks.

**How it showed.** One member's syncs took 3 s. Another crashed and was started again. All three ran, and there was never a leader.

**Cause.** A member that has crashed is not trusted, so all three must promise. The coordinator waited 2.9 s, and then took a new ballot, which had to be synced again.
For the same reason a slow member that had restarted never rejoined.

**Fix.** After those 2.9 s the coordinator goes on calling the roll. It waits for as long as nothing has changed, and each promise that it lacks is being saved, up to 5 minutes.
It stops at once for a resignation or a change of members, which need its turn. The rules for forming a group are as they were.

**Rejected.** Doubling the wait after each attempt. With a disk that hangs for good, a member that came back would then be kept waiting for minutes.
A first version waited while any node was saving. Two coordinators that had split one ballot would then both have waited for a hung disk, which neither needed.

**Tests.** `TestAGroupFormsThoughAPromiseTakesLong`, `TestAMemberWithASlowDiskRejoins` and `TestAMemberWithAHungDiskDoesNotKeepTheLeaderFromResigning` in `register`.

**Cost.** None on sound disks.
