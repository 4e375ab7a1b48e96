# `relocate` refuses a tree that had a false start

This is open.

**Found by** an independent test of the fixes to `recover`.

**How it shows.** After `recover --accept-loss` has left out a branch, `relocate` refuses any full copy of the bucket as another cluster's. That lasts until the history has passed and collection has deleted the branch.

**Cause.** Two epochs of one number are taken as proof of a twin.

**Weighed, and not built.** To pass over the eras that a recovery has closed. A restored twin can have used such an era too, and two clusters in one place collect each other's objects. The refusal loses nothing, so it stays.

**Test.** `recovery.TestATreeThatWasRecoveredFromAFalseStartCanBeRelocated`, marked as expected to fail.
