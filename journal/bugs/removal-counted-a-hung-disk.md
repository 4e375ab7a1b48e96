# `member remove` counts a member whose disk hangs

**How it showed.** Two disks of five hung, and a third member was removed. The value froze, the four that were left could form no group,
and writes stopped for as long as the disks hung.

**Cause.** A member counted as able if it answered the roll call and had no disk error. A disk that hangs returns no error.

**Fix.** Before it commits a change of members, the leader puts an empty entry in the log, and goes on only once enough of the successors have saved it.
It refuses once too many have owed that for 2.9 s.

**Test.** `TestARemovalThatLeavesTooFewWorkingDisksIsRefused`.

**Cost.** A change of members takes one more write to each disk. A member that has restarted counts only once it has rejoined.
A newcomer is in no group, so its disk is not tried.
