# A refused truncation left its descriptor a rewriter

**Found by** a reading of earlier fixes.

**How it showed.** After `ftruncate` to 0 had been refused, the descriptor's writes still counted as part of an output.

**Cause.** Its role was not taken back with the truncation.

**Fix.** It is.

**Cost.** None.

**Test.** `mount.TestATruncationThatIsRefusedNeverHappens`.
