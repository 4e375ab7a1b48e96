# The test of a flood of new clients failed when the replica lagged

**How it showed.** `commit.TestAFloodOfNewClientsDoesNotHinderATakeover` failed in 0.4% of runs: a write was told "unknown".

**Cause.** The test dated its writes by the replica, which may be behind the answers. Such a write could be a repeat of a forgotten one, so the answer
was right.

**Fix.** It dates them by the newest commit. Its load and its assertions are unchanged.

**Test.** The test itself, repeated.

**Cost.** Nothing that we know of.
