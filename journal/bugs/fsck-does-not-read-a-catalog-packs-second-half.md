# `fsck` does not read the second half of a pack of the catalog

Open. No data is lost, and no read fails.

**How it showed.** The scenario `damage`, seed 8202, flipped byte 254 of a pack of the catalog of 425 bytes, and then byte 316 of its spare. Each time `fsck --data` exited 0.
The scenario excuses that for a pack if no read fails, so it passed. But P69 says that `fsck` finds all damage.

**Cause.** Such a pack has all its blocks twice. `fsck.catalogBlock` reads a block from the first half of each copy, and from the second only if that fails.

**What follows.** A backup takes the spoiled object as it is, against P68. If the other copy is then lost, `fsck` says that "its spare copy is good", but a repair does not take it, since its halves differ.
So with no sound backup, the lost copy stays lost and `fsck` goes on reporting it, while the tree needs that pack.

**A fix that has not been tried.** Read each block from both halves, and report a bad one as spared. The repair must then mend that half too.

**Test.** `backup.TestACheckFindsDamageInTheSecondHalfOfACatalogPack`, marked. With the same bit flipped in the first half, it passes.
