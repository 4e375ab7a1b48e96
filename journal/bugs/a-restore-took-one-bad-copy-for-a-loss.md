# A restore took one bad copy for a loss

**How it showed.** A backup has two copies of each commit and of each pack of the catalog. If one was missing or had rotted there, `backup restore` stopped with exit code 10.
With `--accept-loss` it named a loss, and gave the new tree only one good copy.

**Cause.** It copied each key by itself.

**Fix.** If a key's object is bad, it takes the other copy, with the same checks, and stores that under the key. A pack may match the sum of either copy.
A copy that the backup set aside as flawed is never taken for the other. The first fix did take it, unchecked, and so reported no loss where only damaged bytes were left.

**Test.** `TestARestoreTakesTheGoodCopy` and `TestARestoreDoesNotTakeAFlawedCopyForAGoodOne` in `maintenance/backup`.

**Cost.** A commit that is lost and never had a spare takes 30 s longer to report. The bad copy stays in the backup, and the restore does not name it.
