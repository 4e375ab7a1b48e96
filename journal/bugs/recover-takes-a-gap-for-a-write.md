# `recover` took a gap for a write

**Found by** an independent test of the fixes to `recover`.

**How it showed.** An idle start on old disks was killed with two commits in flight, and only the second was stored. `--accept-loss` gave up the real branch for it.

**Cause.** A commit that could not be read counted as a change of files, even one that was never published.

**Fix.** That holds only up to the last version that the epoch is known to have published.

**Test.** `recovery.TestAGapInAFalseStartIsNobodysWrite`.
