# A prune took another's work for damage

**How it showed.** Two prunes ran at once. One exited with 10, and said that a backup "cannot be restored", or with 1, and said "object is missing". Nothing was lost, but its hint
was to delete a manifest. `backup list` could call a manifest corrupt that a prune had just deleted.

**Cause.** The other prune had deleted a backup which this one had listed, and meant to keep.

**Fix.** A prune that finds something missing waits for `--settle` and lists the backups again. If one that it would keep has gone, it says so and exits with 5.
A listing passes over a manifest that is missing and is no longer listed.

**Test.** `backup.TestAPruneThatAnotherOvertakesReportsNoDamage`, which holds a prune up at each of its reads, and `TestAListingDuringAPruneReportsNoDamage`.

**Cost.** A prune reports real damage one `--settle` later.
