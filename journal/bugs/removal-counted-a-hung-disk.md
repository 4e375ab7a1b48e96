# A change of members counts on a disk that hangs

**How it showed.** Two disks of five hung, and a third member was removed. The value froze, the four that were left could form no group,
and writes stopped for as long as the disks hung. The same happened when one of three was dead, and its replacement could not write.

**Cause.** A member counted as able if it answered the roll call and had no disk error. A disk that hangs returns no error.

**Fix.** Before it commits a change of members, the leader puts an empty entry in the log, and goes on only once enough of the successors have saved it.
It refuses once too many have owed that for 2.9 s. A newcomer must first have saved a promise.

**Test.** `TestARemovalThatLeavesTooFewWorkingDisksIsRefused` and `TestANewcomerThatCannotWriteIsRefused`.

**Cost.** A change of members takes one more write to each disk. A member that has restarted counts only once it has rejoined.
A newcomer belongs to the register from its promise on, even if the change is then refused.
