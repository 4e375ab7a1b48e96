# `recover` missed a fork whose commit the store refused

**Found by** an independent test of the fixes to `recover`.

**How it showed.** The store answered 403 for the real branch's last commit. `recover` took a false start, reported no loss, and exited 0.

**Cause.** An epoch that could not be sampled was left out, whatever the reason.

**Fix.** Only a missing or damaged commit is passed over. Any other failure ends `recover` with exit 7.

**Test.** `recovery.TestABranchIsNotGivenUpForACommitThatTheStoreRefuses`.

**Cost.** `recover` needs an answer for the last commit of each epoch since the previous recovery.
