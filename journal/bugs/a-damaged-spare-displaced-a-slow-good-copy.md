# A damaged spare displaced a slow, good copy

**How it showed.** The first copy of a pack of the catalog was good but took 5 s to read, and the spare was damaged. A block of that pack was unavailable for as long as that lasted.

**Cause.** After 3 s [the spare is read too](an-unanswered-copy-stopped-a-start.md). A read of a range took those bytes unchecked, and cancelled the good read. Each new try did the same.

**Fix.** While one copy may still come, the other is taken only if the block in it matches its hash.

**Test.** `blockstore.TestADamagedSpareDoesNotDisplaceASlowGoodCopy`.

**Cost.** Such a block is hashed twice.
