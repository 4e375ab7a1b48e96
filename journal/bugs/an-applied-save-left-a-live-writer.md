# A save that was applied unheard left a live writer

**Found by** a reading of earlier fixes.

**How it showed.** A close timed out under a lock, though its save had been applied. The file could not be finished for as long as the mount lived.

**Cause.** The mount gave up its lease with a lower number than that save's, which counted as a repeat.

**Fix.** Such a repeat still takes the lease off the record.

**Cost.** None.

**Test.** `mount.TestAClosedFileWhoseKeptSaveWasAppliedHasNoLiveWriter`.
