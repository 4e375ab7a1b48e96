# A change of members blamed healthy disks

**How it showed.** `member add` and `member remove` succeeded, but warned of each other member that it "does not confirm writes: its disk may hang", and showed it as rejoining.

**Cause.** They printed the register's state in the instant after the change, before the leader had heard from anyone.

**Fix.** They ask again for up to 2 s while anything seems amiss.

**Test.** `cli.TestOnlyATroubleThatLastsIsReportedAfterAChangeOfMembers`.

**Cost.** They take a little longer, and 2 s if a member really is down.
