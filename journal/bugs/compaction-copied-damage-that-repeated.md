# Compaction copied damage that repeated, and deleted the sound pack

**How it showed.** While a gateway damaged every read of a pack alike, a collection compacted it. Its small files, or its directories, were corrupt for good.
And a sparse pack that the store had lost failed every collection, so that no other pack was compacted again.

**Cause.** Compaction took two reads in a row that agreed for the truth, since a trace keeps no hashes.

**Fix.** Once the sparse packs are known, a second trace gathers the place of each of their live blocks, and 32 bits of its hash. Compaction checks every one.
A pack that fails eight times, or that the store does not show for two minutes, is left out of its merge and stays as it is. The log says so.

At first a collection that had been overtaken made that trace by its successor's catalog, and called a sound block corrupt or missing. So it looks for its own lease there first (`gc.TestAnOvertakenCompactionGivesUp`).

**Not chosen.** More reads that agree: a cache that holds a bad copy gives any number. A hash of each whole pack: that is a new format, does nothing for the packs
that exist, and cannot tell damage to a dead block from damage to a live one.

**Test.** `gc.TestCompactionCopiesNoDamageHoweverOftenItRepeats` and `gc.TestALostPackDoesNotStopTheCompactionOfOthers`.

**Cost.** A collection that compacts traces again from its oldest sparse pack, once for each 8 million blocks that it copies, in 96 MiB. It hashes what it copies, but reads
each source once and not twice. A pack with a damaged live block keeps its dead bytes until that block is repaired or dies.
