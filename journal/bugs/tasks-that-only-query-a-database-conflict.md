# Tasks that only queried a database conflicted

**Found by** an independent test of 2802e2b1, as a lab would use it.

**How it showed.** Two tasks each made a SELECT in one SQLite file. The second exited 5, and the first published the file anew.

**Cause.** Overlayfs copies a file when it is opened for writing, and every copy counted as a rewrite.

**Fix.** A copy with its former metadata and bytes is no change.

**Test.** `workspace.TestAFileThatWasOnlyOpenedForWritingIsNoChange`.

**Cost.** Such a file is read from the tree once more, in place of being uploaded.
