# Damaged bytes of a large imported object were returned as data

**Found by** an independent test of what keeps and deletes data.

**How it showed.** While the store flipped bits, `cat` of an imported file of 40 MB exited 0 with wrong bytes.

**Cause.** Only an object that came in one request was compared with its ETag.

**Fix.** An object that is read in order is summed on the way, and its last range is withheld if the MD5 is not its ETag. A range that neither a hash nor TLS vouches for is fetched twice, and the two must agree.

**Rejected.** Hashing at the import, which would read the whole archive. Holding back all of an object until its sum is known, which takes up to 5 GiB of memory.

**Left.** Rot in the store goes unseen by a read of a part, and in an object whose ETag is no MD5. There is nothing to compare those with.

**Test.** `TestDamageToAnImportedObjectThatComesInRangesFailsTheRead`. The mock stores of three tests that count fetched bytes now have `https` addresses; their bounds are unchanged.

**Cost.** An MD5 of what is read in order, on one core. Over plain HTTP, imported files take twice the requests and bytes.
