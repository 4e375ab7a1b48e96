# A version could have a name that `--at` reads as a time

**How it showed.** A version named `@2020-01-01T00:00:00Z` was accepted, and `--at` with that name then showed the tree of that time.

**Cause.** Only names that are numbers were refused.

**Fix.** A name that is a time is refused too.

**Test.** `commit.TestAVersionCannotHaveANameThatMeansAnother`.

**Cost.** None.
