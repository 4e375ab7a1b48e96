# `fsck` does not read the second half of a pack of the catalog

Open. No data is lost, and no read fails.

**How it showed.** With real servers, a bit was flipped at eight places in turn, in each copy of two live packs of the catalog. `fsck --data` exited 10 for all 16 in a first half, and 0 for all 16 in a second.
P69 says that it finds all damage. The scenario `damage` does not show this: it excuses a pack if no read fails, and its restarts replace the catalog's pack that it spoils.

**Cause.** Such a pack has all its blocks twice. `fsck.catalogBlock` reads a block from the first half of each copy, and from the second only if that fails.

**What follows.** A backup takes the spoiled object as it is, against P68. If the other copy is then lost, `fsck` says that "its spare copy is good", but a repair does not take it, since its halves differ.
So with no sound backup, the lost copy stays lost and `fsck` goes on reporting it, while the tree needs that pack.

**A fix that has not been tried.** Read each block from both halves, and report a bad one as spared. The repair must then mend that half too.

**Test.** `backup.TestACheckFindsDamageInTheSecondHalfOfACatalogPack`, marked. With the same bit flipped in the first half, it passes.
