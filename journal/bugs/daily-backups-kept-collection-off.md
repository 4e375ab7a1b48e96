# Daily backups came to keep collection off for good

**How it showed.** By arithmetic: after four weeks at the lab's load a backup took a day, and held collection off for all of it.

**Cause.** It asked both stores about every chunk, under its lease.

**Fix.** A chunk is old if its write lease had ended by the last backup. The walk lists such a chunk without a request. The backup then drops its lease, and asks the place of the backups about each.
One that is absent is copied. If the tree no longer has it either, no manifest is written, and the command starts again in the old way, which tells damage from collection.
So every object of a manifest has still been seen or stored by that backup.

**Test.** Those of `backup/old_test.go`, `cli.TestABackupLetsCollectionGoOnBeforeItAsksAboutOldChunks` and `cli.TestABackupNamesAnOldChunkThatBothPlacesHaveLost`.

**Cost.** The manifest has one more field. A backup reads its own lists back. It no longer reports an old chunk that only the tree's store has lost: the backup is then whole, and `fsck` reports it.

**Limits.** The first backup, and one that follows an incomplete backup, hold collection off to the end. All metadata is still read under the lease, which is 1.2 TB after a year of the lab.
Nothing large has been run, and [the whole time still grows](a-backup-asks-about-every-chunk.md).

**Weighed.** A pin in place of the lease keeps neither the trash nor the places of blocks. Letting collection go on for all but chunks would free almost nothing.
