# A restore to an expired version keeps renames in silence

**Found by** an independent test of restores. It is open.

**How it shows.** A file is renamed within a run, the run is removed whole, and the history passes. `trash restore --from` brings the run back and exits 0, but the file keeps its later name. No byte is lost.

**Cause,** by a reading. Without the history, `locateByStamps` looks only at the top of an item, and a rename within it leaves no stamp there but that of any change.

**Not tried.** A walk of the restored directory could name the entries that were moved after the version. To fail at any change would also fail for a run that has only grown.

**Test.** The scenario of this name, which is expected to fail.
