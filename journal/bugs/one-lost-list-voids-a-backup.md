# One lost list made a whole backup useless

**Found by** an independent test of the collector and the operator's tools.

**How it showed.** The place lost `backup-lists/ID/00000000`. Nothing could be restored, even with `--accept-loss`.

**Cause.** A restore found objects only through the backup's index, whose head has one copy.

**Fix.** If any part of a list or an index is lost, the restore walks the backup's tree, as the backup did. Nothing is lost then, so it needs no flag.

**Rejected.** A second copy of the head. It would not help the backups that exist, nor after the loss of both copies of a node.

**Left.** The manifest has one copy too. Without it the backup is not listed.

**Test.** `TestABackupThatHasLostItsIndexIsRestoredWhole`.

**Cost.** Such a restore reads the metadata twice.
