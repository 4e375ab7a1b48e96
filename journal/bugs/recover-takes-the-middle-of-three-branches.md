# `recover` took the middle one of three branches

**Found by** an independent test of the fixes to `recover`.

**How it showed.** One snapshot of the disks was put back twice. `--accept-loss` named the first branch, took the second, and lost the live one.

**Cause.** The search for a later branch was made once.

**Fix.** It is repeated among the later epochs, until those have no fork.

**Test.** `recovery.TestTheLastOfThreeBranchesIsRecovered`.
