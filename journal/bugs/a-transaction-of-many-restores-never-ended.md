# A transaction of many restores never ended

**Found by** an independent test of the core.

**How it showed.** One transaction put 1,000 directories back as a recent version had them. It was repeated for ever, and each try left hundreds of leases.

**Cause.** Each source that was not in blocks yet took a lease and stored a pack of its own, one after another, and all had to end within 20 s.

**Fix.** The copies and restores of one write share a lease and their packs, which the first of them brings to the committer.

**Test.** `TestManyRestoresInOneTransactionShareTheirPacks`. `TestCopiesOfOldVersionsTakeNoLeasesBeyondTheLimit` now reaches its limit with refused writes, since one write no longer can.

**Cost.** Nothing.
