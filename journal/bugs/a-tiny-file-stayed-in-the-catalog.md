# An erased tiny file stayed in the catalog's packs

**Found by** an independent test of 2802e2b1, of the operator's tools.

**How it showed.** A file of 40 bytes had once been restored. After its erasure it was in the catalog's packs for another history.

**Cause.** A restore leaves a row with the entry, so that the collector keeps what that refers to. A tiny file's bytes are in its entry, and packs of the catalog are freed only by age.

**Fix.** An entry that refers to nothing gets no row: its commit has all of it. One that has a few bytes beside a chunk gets its extents written to a block first, which costs that restore a lease and a pack.
Moving the bytes out at the catalog's checkpoint was rejected, since a recovery would then have to mend such rows after a lost pack.

**Test.** `TestAnAuditThatNamesNothingHasErasedEverything`; without the fix, 2 of its first 30 seeds fail. The scenario `erasure-leaves-nothing` has the bytes beside a chunk.
