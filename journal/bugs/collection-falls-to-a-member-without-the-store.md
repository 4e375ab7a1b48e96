# Nothing was collected while one member could not reach the store

**Found by** a lead from an independent test of 2802e2b1, of the core.

**How it showed.** In a test, the member on duty lost its path to the store. The others were well, and garbage stayed for good.

**Cause.** The duty went by the register alone. And a collection that hung went on renewing its lease through the committer, which kept any other from starting.

**Fix.** The duty passes over members that say that they lack the store, unless all do. A routine task ends once its server has lacked the store and the duty at four looks in a row.

**Test.** `TestRoutineCollectionLeavesAMemberThatCannotReachTheStore`.
