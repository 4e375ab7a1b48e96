# A part that was slow, but not dead, slowed everybody for good

**How it showed.** Writes took 1 to 5 s for as long as the committer's path to the store was slow, a server stuttered or lost packets, or the store throttled. `status` was silent, or named the wrong cause.

**Cause.** Each remedy waited for a timeout, and these faults let every request through in the end.

**Fix.** Servers compare themselves with each other ([the path to the store](../slow-store-path.md), [stalls](../unsteady-servers.md)), and commits [follow the store's limit](../throttled-store.md).

**Test.** `server.TestACommitterWithASlowPathToTheStoreGivesWay`, `server.TestClientsLeaveAServerWhoseCallsStallAndItGivesUpTheLead`, the tests of `server/peer`, and `commit.TestAThrottledStoreGetsFewerCommitsAndWritesComeInNoBursts`.
