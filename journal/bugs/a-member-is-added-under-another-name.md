# A member that is added under another name stops the cluster

**How it showed.** `member add` took a host name for a server that advertises its IP address, or a second name for a member. That seat never served,
but counted towards the quorum. So one more failure, or an earlier one, stopped all writes for good.

**Cause.** The change checked only that the address answers.

**Fix.** A node reports its own address. `member add`, `init` and `recover` refuse any other.

**Test.** `TestAddingAMemberByAnotherNameDoesNotStopTheCluster` and `TestAMemberIsNotAddedAgainUnderAnotherName`.

**Cost.** One more field in a node's report.
