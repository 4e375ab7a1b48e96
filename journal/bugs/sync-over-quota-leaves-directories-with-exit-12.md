# sync left directories behind, and exited 12

**Found by** an independent test of the fix for imports.

**How it showed.** A `sync` met a quota before its first file. Hundreds of its directories stayed.

**Cause.** Only files and deletes counted as changes.

**Fix.** Every transaction does.

**Test.** `quota` in `cli.TestScripts`.

**Cost.** None.
