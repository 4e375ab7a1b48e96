# `member remove` said that the removed server waits to be added

**Found by** an independent test of 2802e2b1, of the core.

**Cause.** The command's own server was the one removed, and gave the account that any server outside the members gave.

**Fix.** One that has a log says that it is not a member any more, and can be stopped.

**Test.** `TestARemovedMemberDoesNotWaitToBeAdded`.
