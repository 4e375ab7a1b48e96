# The end of many leases holds the committer

**How it showed.** 16 machines died, each with 64 shared locks of a file for which 1,000 owners waited. One write then read a million claims. At the limits it would be some 50 million.

**Cause.** The end of a lease woke the waiters once for each of its locks. And a server ends up to 64 leases in one write, which had no limit, since it must not be refused.

**Fix.** The end of a lease drops its claims, and then wakes each file once. A server's write leaves out the leases that come after its limit of work. The server ends those in its next write.

**Tests.** `TestTheEndOfALeaseLooksAtEachWaiterOnce` and `TestCostlyEndsOfLeasesAreSpreadOverCommits` in `engine/commit`.

**Cost.** In such a case some leases end a few ticks later.
