# A removed file of ranks came back as one rank's part

**Found by** a second independent attempt to break the homes.

**How it showed.** Three ranks wrote one header and their own parts to a removed file. The restored file was whole, and had a third of the bytes.

**Cause.** The header lay in a chunk, which nobody can compare in the trash. So the ranks parted as jobs would.

**Fix.** Writers that part over such bytes leave all their files unfinished.

**Cost.** So do two jobs. And no one item has the parts of all ranks: for that a client would have to read the trash.

**Test.** `mount.TestNoPartOfRanksThatAreRemovedPassesForWhole`.
