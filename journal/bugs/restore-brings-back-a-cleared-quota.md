# A restore brought back a quota that had been cleared

**Found by** an independent test of the command line.

**How it showed.** After `quota clear` and a `restore`, writes exited 12.

**Cause.** A restored directory took the present quota only if there was one.

**Fix.** It takes the lack of one too. Both models of the tree had the same mistake.

**Test.** `quota` in `cli.TestScripts`, and the models.

**Cost.** A clone that replaces a directory without a quota has none.
