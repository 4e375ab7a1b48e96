# A removed log dropped appends after a truncation

**Found by** an independent attempt to break the homes.

**How it showed.** A removed file was appended to, synced, truncated and appended to again. The last bytes were in no item.

**Cause.** The truncation gave the earlier appends their offsets, but their count stayed. So new appends passed for old ones.

**Fix.** The count starts again.

**Cost.** None.

**Test.** `mount.TestWritersShareAFileUntilOneChangesAnothersBytes`.
