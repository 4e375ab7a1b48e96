# Two small rewrites were mixed over zeros

**Found by** an independent test of the fixes to saves.

**How it showed.** Two mounts emptied one small file. One wrote two zeros and `AA`, and closed. The other wrote `B` at the start. The mix passed for whole.

**Cause.** A small file's holes are stored as zeros, so in the first 64 KiB all zeros counted as holes, which a [rival](../rivals.md) may fill.
Also, a few zeros counted as [filler](a-rivals-zeros-passed-for-filler.md) beside any of the writer's own bytes, even a header that both had written.

**Fix.** A file that is emptied under another writer gets a mark, and keeps its holes as holes while any writer is left. Its zeros are then bytes like any others, for whoever overwrites them.
A hole may still take the place of a rival's zeros, since it reads the same. Own bytes make filler of the zeros beside them only if the writer has filled some hole.
To keep the holes of every open file was not built: it would change how all small files are stored, and old commits would need a replay of their own.

**Left.** A job that skips its zeros leaves real holes, and makes the same calls as a rank.

**Cost.** A record of 41 bytes, in format 7. A small shared file that still has holes at the end stays a list of extents. Ranks of which one fills a small file with zeros now part, as they do in a large one.

**Tests.** The stories of a rival's zeros in `mount.TestWritersShareAFileUntilOneChangesAnothersBytes`.
