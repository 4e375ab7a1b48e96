# `relocate` moved a tree in with its restored backup

**How it showed.** A backup was restored into a new store as a trial, and left running. The tree was later moved to the same place, and the trial's collector
deleted its objects.

**Cause.** A restored tree kept the tree's id and era, and `relocate` asked only whether some commit with that id showed.

**Fix.** A restore leaves a marker, and the restored catalog says which. `relocate` refuses any other marker, an epoch beyond its register's, and two epochs of
one number. A restore also starts a new era and leaves the stop markers of the older ones, so the original stops if the restored tree moves in with it.

**Test.** `cli.TestATreeDoesNotMoveInWithItsRestoredBackup` and `backup.TestARestoredTreeIsOfALaterEraAndCanBeRecovered`.

**Cost.** A few small objects and one setting. Each restore uses up an era.

**Limits.** Two restores of the same backup are told apart only by their epochs.
