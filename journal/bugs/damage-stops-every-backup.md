# Any damage stopped every backup, and any writer could cause some

**How it showed.** A file whose chunk was never uploaded, or was declared with a wrong size, left the whole tree without backups. So did one damaged copy of a
block of the catalog, though its spare was good.

**Cause.** The inventory stopped at the first finding, and a check did not read spare copies.

**Fix.** A backup saves the rest, counts the damage in its manifest, and exits with 10. A prune does not count it. A damaged pack is set aside under a key of
that backup, so that no later one takes it for sound. A block with a good spare is reported, and costs nothing. A restore can go on past an object that has
rotted in the backup.

**Test.** `backup.TestNoWriterCanStopBackups`, `cli.TestOneWritersFalseChunkDoesNotStopAllBackups`,
`backup.TestABackupOfADamagedTreeHasTheRestAndSpoilsNoOther`, `backup.TestACatalogBlockWithAGoodSpareCostsABackupNothing` and
`backup.TestARestoreCanGoOnPastARottenObject`. `TestDamageIsReportedByABackupAndIsRepaired` replaces a test that expected no backup.

**Cost.** New fields in the manifest and its lists. For as long as the tree is damaged, a prune frees none of the newer backups.
