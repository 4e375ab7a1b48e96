# Packs that hung held up others

**How it showed.** Four reads of commits hung on both copies. A fifth commit, whose first copy hung and whose spare was good, could then not be read.
And a block whose pack hung was not read at all, though a peer had it.

**Cause.** There are four slots for [reading the other copy](an-unanswered-copy-stopped-a-start.md), and a read kept its slot for as long as it hung.
A search asks the peers only after the store has answered, unless it is urgent, and each new search for the block began with the store again.

**Fix.** A read that has not moved for 10 s gives up its slot, and goes on. A search that follows one which came to nothing is urgent.

**Tests.** `blockstore.TestPacksThatHangDoNotKeepAnotherFromItsSpare`, `TestABlockWhosePackHangsComesFromAPeer` and `TestSparesAreReadWhileFirstCopiesThatHangHaveEverySlot`.

**Cost.** While the whole store hangs, four more GETs begin every 10 s, at most one for each read that waits.

**What failed.** To count these among all reads. First copies that hung could take every slot, and then no spare was read.

**What cannot be mended.** If both copies hang and no peer has the object, its bytes are nowhere to be had. To go on without it could give up acknowledged writes that are still in the store.
So a server that needs it waits, and [a command fails](one-object-that-hung-held-a-command-for-ever.md).
