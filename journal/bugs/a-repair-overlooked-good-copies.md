# A repair overlooked good copies

**How it showed.** A tree had lost both copies of a commit or of a pack of the catalog. The backup had only the spare, as one does that has left out a first copy, or had a block only in a second half.
The repair said that the backups had no good copy. And if one copy was missing and the other damaged in one half, a run often mended only the second.

**Cause.** A repair looked in the backups only under the blamed key, and in a first half. It tried each finding once, even before the copy that it needed was mended.

**Fix.** It looks in each half of each copy, those that were set aside too, and takes the hash of either. A missing pack of the catalog that it has not written is tried again in the next round.

**Tests.** `backup.TestABackupThatLeftOutACopyServesLikeAnyOther`, `TestOneRepairMendsACopyAndThenItsMissingSpare` and `TestRepairsOfRandomDamage`.

**Cost.** A run may warn of a pack in one round, and mend it in the next.
