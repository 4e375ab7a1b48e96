# `find --newer` missed the files of a long import

**Found by** an independent test of the operator's tools.

**How it showed.** It gave none of 50,000 files that were imported after the given time, by an import that had begun before it.

**Cause.** An imported entry had its piece's time, but the version in which the whole import began. `find` skips by version.

**Fix.** Both stamps come from one state. Entries that were imported earlier keep theirs.

**Test.** `TestImportedEntriesHaveTheTokensOwnerAndASetgidDirectorysGroup`.
