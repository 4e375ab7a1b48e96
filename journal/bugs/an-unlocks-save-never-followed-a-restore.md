# An unlock's save never followed a restore

**Found by** an independent test of the fixes to saves.

**How it showed.** A locked file was removed, synced and restored. What its holder then wrote went to the trash at the unlock, and `close` gave `ESTALE`.

**Cause.** The unlock counted the writes as having outlived their lock before it saved them, so that save [did not move the lock](a-lock-kept-a-job-from-its-restored-file.md).

**Fix.** They count so only if the save fails, or none is made.

**Cost.** None.

**Tests.** The two stories of an unlock's save in `mount.TestWritersShareAFileUntilOneChangesAnothersBytes`.
