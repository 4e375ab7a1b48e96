# A restore passed over the backup that had just finished

**How it showed.** A last backup was taken, and restored at once without `--id`. The new cluster started from the backup before it, and lacked all that had been written since.

**Cause.** The restore chose from a listing, which may lag, and only then waited for `--settle`.

**Fix.** It waits first.

**Test.** `backup.TestARestoreChoosesTheBackupThatHasJustFinished`.

**Cost.** A wrong `--id` is reported only after the wait.
