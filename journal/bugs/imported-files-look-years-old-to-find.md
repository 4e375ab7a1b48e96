# Files that had just been imported looked years old to `find`

**Found by** an independent test of the operator's tools.

**How it showed.** `find --older 30d` named them, so a purge would have taken them.

**Cause.** An import builds whole directories without the committer, and gave their entries no change time. The object's date stood in for it.

**Fix.** They get the time of the piece's write lease. Earlier imports keep their objects' dates.

**Test.** `TestImportedEntriesHaveTheTokensOwnerAndASetgidDirectorysGroup`.
