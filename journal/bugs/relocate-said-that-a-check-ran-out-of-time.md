# `relocate` said that a check ran out of time, when it had made none

**How it showed.** Given the place where the tree was already, it printed that its check "ran out of time".

**Cause.** That case was reported as a part that the check had not covered.

**Fix.** It says that nothing was checked or changed.

**Test.** `cli.TestRelocateTakesOnlyAWholeCopy`.

**Cost.** None.
