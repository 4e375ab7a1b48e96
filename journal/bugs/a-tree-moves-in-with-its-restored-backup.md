# `relocate` moved a tree in with its restored backup

**How it showed.** A backup was restored into a new store as a trial, and left running. The tree was later moved to the same place, and the trial's collector
deleted its objects.

**Cause.** A restored tree keeps the tree's id, and `relocate` asked only whether some commit with that id showed.

**Fix.** A restore leaves a marker, and the restored catalog says which. `relocate` refuses any other marker, an epoch beyond its register's, and two epochs of
one number.

**Test.** `cli.TestATreeDoesNotMoveInWithItsRestoredBackup`.

**Cost.** One small object and one setting.

**Limits.** A tree that was itself restored is known from the original, or from a second restore of the same backup, only by their epochs. It can move in with
an original that has had no failover since the backup.
