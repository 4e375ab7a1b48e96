# A busy writer did not follow a restore

**Found by** an independent attempt to break the homes.

**How it showed.** A log was restored while its writer kept syncing. It stayed a part for good.

**Cause.** A newer item came between the restore's listing and its commit. To refuse such a restore would starve it.

**Fix.** The next save puts the home in the place of an earlier state that nobody has written. A restore also looks once more for writers that have finished meanwhile.

**Cost.** One more listing of the trash, if what is restored has unfinished files.

**Test.** `mount.TestWritersShareAFileUntilOneChangesAnothersBytes`.
