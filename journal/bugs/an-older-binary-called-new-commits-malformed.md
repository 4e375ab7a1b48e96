# An older binary called new commits malformed

**How it showed.** A server of 9ef8606 could not load a tree that a later one had written to, and logged a sound commit as "malformed encoding". That could lead an operator to `recover --accept-loss`.

**Cause.** Changes had gained totals and a new type, but commits had kept their format number.

**Fix.** A commit that has either has the number 4, so the older binary says that its format is unknown to it. Commits with a 3 are still read.

**Test.** `commitlog.TestACommitHasAFormatOfItsOwn`.

**Cost.** None. A new number for the root too would have given a plainer message, but this binary would then refuse every existing tree.
