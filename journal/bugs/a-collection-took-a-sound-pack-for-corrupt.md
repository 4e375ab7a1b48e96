# A collection took a sound pack for corrupt

**How it showed.** `gc.TestDamageOnTheWayIsNotCopied`, in which three reads of ten are damaged, failed once in some 400 runs: "no two reads agree". Nothing was lost.

**Cause.** Compaction reads a pack until two reads in a row agree, and gave up after 16.

**Fix.** It gave up after 64. It now [checks hashes instead](compaction-copied-damage-that-repeated.md).

**Tried.** To take any two reads that agree. If every other read is damaged alike, as by one bad gateway of two, that copies the damage and deletes the sound pack.

**Test.** `gc.TestCompactionOutlastsDamageThatRepeats`. It fails with 16 reads, and with any two that agree.

**Cost.** A pack that never reads the same twice is read four times as often before the collection fails.
