# Two uses of a mark left a file unfinished

Both came when marks became named writers.

1. A finish became a patch, and so took the right to write where the file had been moved. Now a save that can only take its own name off a file needs just the right to read it. Names are random and never told.
   It must have `if_named`: otherwise any reader could stamp a file, and break others' guards.
2. A `Writer` that replaces its file copies its base, with the dead writers that the mark had since resumed. The mark now keeps the entry that its resume left. If that has the base's id, generation and size,
   and no other writer, the copy is finished too. Asking only for the same file would be wrong: the dead writer may have come back and written more before the resume.

**Test.** `TestAGuardedFinishFollowsItsFileToWhereItMayOnlyRead`, `TestAnEditThatReplacesItsOwnMarkedFileIsWholeAfterAResume`.
