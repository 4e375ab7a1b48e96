# A lost manifest voided its backup

**Found by** a reading of the backups' code.

**How it showed.** The place lost the object `backups/ID`, and nothing else. A restore then took the backup before, or found none, and exited 0 with older data while `status` gave the age of the lost one.
`backup list` left it out, and the next prune gave it up without a word. A prune did keep its number of the other backups, and deleted nothing if there was no other.

**Cause.** The manifest's spare stood in only for a rotted one, since a missing one looks like a backup that was never finished, or is being pruned.

**Fix.** The spare is written after all else, so either way the backup is whole, unless a prune has taken from it. That shows: a prune records what it gives up, never deletes the newest, and has a marker while it deletes others.
So a restore and `backup get` now take the spare. `backup list` names such a backup, and so does the prune that gives it up.

A prune cannot keep it, nor write its manifest again: to delete the manifest is the documented way to give up a backup that blocks a prune.

**Left.** Backups of earlier formats have no spare. After a prune has been killed, `--id` can name a backup that is half deleted, whose restore then fails as damaged.

**Test.** `TestABackupOutlastsTheLossOfItsManifest`.
