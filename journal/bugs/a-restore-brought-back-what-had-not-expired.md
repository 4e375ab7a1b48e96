# A restore brought back what had not expired, in silence

**Found by** an independent test of 2802e2b1, of collection.

**How it showed.** At the end of the trash's time, `trash restore` brought back 23 of 40 files and exited 0. With `--from` it did so for any version older than the trash.

**Cause.** A delete file by file leaves items that expire one by one. The plan took those that a listing had for all there had been.

**Fix.** With `--from`, the history says which removals made items. Those that the trash lacks, whether expired or discarded, are named in `Restored.Gone`, and the error is `ErrExpired`.
Otherwise the servers tell up to what time items have expired, and the restore says so if its start reaches that. See [the decision](../what-a-restore-leaves-out.md).

**Test.** `TestARestoreTellsOfWhatHasExpired` and `TestARestoreToAVersionNamesWhatWasDiscarded`.

**Cost.** One more request for a restore of several items, and a setting in the commit of each expiry.
