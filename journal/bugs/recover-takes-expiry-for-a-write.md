# `recover` took expiry for a write

**Found by** an independent test of the fixes to `recover`.

**How it showed.** During a start on old disks, the servers sent a scratch file to the trash by its rule. `--accept-loss` then kept that start, and gave up the real branch.

**Cause.** Any change of a file counted as somebody's work.

**Fix.** The collector's changes do not count.

**Test.** `recovery.TestExpiryInAFalseStartIsNobodysWrite`.
