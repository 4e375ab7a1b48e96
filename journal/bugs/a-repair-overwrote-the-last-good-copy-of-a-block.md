# A repair overwrote the last good copy of a block

**How it showed.** One copy of a pack of the catalog had lost a block in both halves, in the same way. The other had lost another block, or was a spare that the store hid.
Every block was still good somewhere. A repair then put the first in the place of the second, and a block was gone.

**Cause.** A copy counted as sound if its halves agreed, and it had the blocks for which the other was blamed. And if neither copy gave a block, `fsck` blamed only the first.

**Fix.** A pack that the store shows is never replaced whole. Each blamed block is taken, by its hash, from any half of either copy or from a backup, and is put in both halves.
A missing spare is now blamed for a block that the first copy lacks, so the first does not replace it.

**Tests.** `backup.TestARepairKeepsABlockThatTheOtherCopyHasLostInBothHalves` and `TestARepairKeepsAHiddenCopyOfABlockThatTheOtherHasLostInBothHalves`.

**Cost.** Damage to blocks that only older catalogs use stays in that copy. If its halves then differ, it cannot replace a lost copy without a backup. A block can give two findings.
