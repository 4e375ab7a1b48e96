# A removed file refused its 16,001st scattered write

**How it showed.** The write failed with "not found", although writes to a removed file are meant to go on succeeding.

**Cause.** The Writer refused what would not fit in one write to the trash.

**Fix.** The item is built in as many writes as it takes. Each but the last makes a draft, which the next takes out of the trash again. `Resave` builds so many changes in the same way, and then restores the item.

**Test.** `TestARemovedFileTakesAnyNumberOfScatteredWrites`, `TestAKeptFileWithAnyNumberOfChangesIsResaved`.

**Cost.** Two fields in `Patch`. The Writer's memory grows with the number of places that are written after the delete.

**What remains.** Merging neighbouring ranges was weighed and not built: it needs no new field, but rewrites the gaps, so it would only move the limit for a sparse file.
