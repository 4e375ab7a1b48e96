# One rotten manifest hid every backup

**How it showed.** With one bit flipped in an old manifest, `backup list` showed nothing, and a repair gave up on a block that another backup had.

**Cause.** The list ended at the first manifest that it could not read.

**Fix.** It returns the other backups together with the error. `backup list` prints them and exits with code 10, and a repair looks into them. A prune still deletes nothing.

**Test.** `backup.TestARottenManifestHidesNoOtherBackup`.

**Cost.** None.
