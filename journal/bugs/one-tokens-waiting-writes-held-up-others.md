# One token's waiting writes held up every other token's

**How it showed.** Behind 400 replacements of one file, another token's replacement of it, or move of its directory, took 395 commits. So did a transaction that names its
own version, behind 400 that pin theirs, which a read-only token may send. The lane holds tens of thousands of such writes, which is minutes.

**Cause.** Writes that had waited went strictly by age, whoever had sent them, and only one of such a flood fits in a commit.

**Fix.** Tokens take turns at the first place of a commit, each with its oldest write. Those that close a commit have a round of their own. The rest still go by age.

**Test.** `commit.TestATokensWritesThatWaitHoldUpNoOtherTokens`.

**Cost.** Two more passes over the waiting writes in each commit. Waiting writes of different tokens are no longer applied in order of age, which nothing promises.
