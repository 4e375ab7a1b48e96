# A time after the backup read the backup

**Found by** an independent test of the operator's tools.

**How it showed.** After a restore, `--at @TIME` for a time between the backup and the restore gave the backup's older bytes. The number of that version was refused.

**Cause.** The commit after a gap has its parent's date, so it was the newest version at every time in the gap.

**Fix.** A restore records its own time, and so does a recovery that has lost writes, or may have under the rule `replicated`. A time between the last version and that is refused as expired.

**Rejected.** To refuse the times in every gap. Most recoveries lose nothing, and the answer is then right.

**Test.** `TestATimeThatARestoreHasUndoneIsRefused` in `maintenance/recovery`.

**Cost.** A setting of format 7. Such a time is refused even if nobody wrote then, since nothing can say so. The refusal names the last version.
