# `relocate` refused a tree that had a false start

**Found by** an independent test of the fixes to `recover`.

**How it showed.** After `recover --accept-loss` had left out a branch, `relocate` refused any full copy of the bucket as another cluster's, until collection had deleted that branch.

**Cause.** Two epochs of one number were taken as proof of a twin.

**Fix.** They prove nothing in an earlier era whose stop marker is in the new place. A twin of that era could neither publish nor delete there, and what it may have deleted before is found by the check of the copy.

**Rejected.** To pass over every earlier era. A restored tree has no markers for those, and two clusters in one place collect each other's objects.

**Test.** `recovery.TestATreeThatWasRecoveredFromAFalseStartCanBeRelocated`, which also takes the marker away.
