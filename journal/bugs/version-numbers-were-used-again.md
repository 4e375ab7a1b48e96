# Version numbers were used again

**How it showed.** After the restore of a backup, or a recovery that gave up versions, a number that a client still held named another tree.
A read of it gave other files, and a guarded delete could take files that its caller had never seen.

**Cause.** Both went on from the next number after the version that they had found.

**Fix.** They [leave a gap](../gaps.md), whose numbers are refused.

**Test.** `TestEveryReaderOfTheLogCrossesAGap` in `maintenance/recovery`.
