# `fsck` did not read the second half of a pack of the catalog

**How it showed.** With real servers, a bit was flipped at eight places in turn, in each copy of two live packs of the catalog. `fsck --data` exited 10 for all 16 in a first half, and 0 for all 16 in a second.
P69 says that it finds all damage. A backup took the spoiled object as it was, against P68. If the other copy was then lost, a repair did not take this one, since its halves differ. No data was lost, and no read failed.
The scenario `damage` did not show this: it excuses a pack if no read fails, and its restarts replace the catalog's pack that it spoils.

**Cause.** Such a pack has all its blocks twice. `fsck.catalogBlock` read a block from the first half of each copy, and from the second only if that failed.

**Fix.** It reads each live block from both halves of each copy, and reports a bad one as spared. A backup treats that copy as any flawed pack.
A repair takes the other copy, or else mends the block from a backup or from [the other half](a-good-half-of-a-catalog-pack-went-unused.md). Its next round can then replace a lost copy.

**Tests.** `backup.TestACheckFindsDamageInTheSecondHalfOfACatalogPack` and `backup.TestARepairMendsTheSecondHalfOfTheOnlyCopyFromItsFirst`.

**Cost.** A check and a backup read and hash each block of the catalog four times, and not twice.

**Limit.** As in any pack, bytes that no live block uses are not checked. Damage there harms nothing, but a repair does not take such a copy for the other.
