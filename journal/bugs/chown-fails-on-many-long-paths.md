# `chown -R` failed on many long paths

**Found by** an independent test of real stores, which saw it once.

**How it showed.** With 1,500 paths of 60 KB it exited 2, as a request of over 4 MiB, after it had changed the top.

**Cause.** Its batches counted only entries.

**Fix.** They count the bytes of their paths too.

**Test.** `TestChownPassesMoreLongPathsThanOneWriteHolds` in `cli`.

**Cost.** None.
