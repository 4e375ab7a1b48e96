# A repair trusted a copy that no check had read

**How it showed.** The store hid one copy of a pack of the catalog. The other had lost a block in both halves, in the same way. The check did not come to that block,
because it lay beneath a lost one, or because the check was cut short. The repair put the damaged copy in the place of the hidden one, and the block was gone.

**Cause.** A copy stood in for a missing one if it had the blocks that the findings named. Those are all that matter only if the check has read the whole catalog.

**Fix.** It stands in only after a check that has ended, has lost no block of the catalog, and has not blamed that copy. Otherwise the pack needs its hash from a backup, or `--accept-loss`.
The rounds of a repair are now in `backup.RepairAll`, where a test can run them.

**Tests.** `backup.TestARepairKeepsAHiddenCopyOfABlockThatTheCheckHasNotComeTo`. `TestRepairsOfRandomDamage` harms both copies and the backup at random, and `COPPICE_REPAIR_SEEDS` makes it run longer.

**Cost.** While a block of the catalog is lost, or some copy hangs, a missing copy that no backup has is written only with `--accept-loss`.
