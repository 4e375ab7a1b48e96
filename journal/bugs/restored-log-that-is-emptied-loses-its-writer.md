# A restored log lost its writer when it was emptied

**Found by** an independent attempt to break the homes.

**How it showed.** After copytruncate or `coppice finish` of a restored log, its daemon's appends went to the trash.

**Cause.** Both dropped the record by which the writer knows its file.

**Fix.** The record comes to rest if its client lives. A second truncation before the writer's next save still drops it.

**Cost.** 41 bytes in a finished clone of a file that is open.

**Test.** `mount.TestWritersShareAFileUntilOneChangesAnothersBytes`.
