# One 404 dropped a pack from a backup that was listed as complete

**Found by** an independent test of the operator's tools.

**How it showed.** A proxy answered one HEAD with a plain 404, after the backup had run for 30 s. The backup left out that pack and exited 0. A prune then deleted the good backup.

**Cause.** There were two. A missing pack counted as damage only if the walk had read a block in it, and an incremental walk passes over the blocks that compaction has moved.
And [any 404 to a HEAD was believed](proxys-404-to-a-head-passes-for-lost-data.md).

**Fix.** A backup notes the packs in which it has checked blocks that the walk passed over. If one of those is then missing, it starts again as a full backup, which reads every block or names it as damage.

**Test.** `TestABackupNeverDropsACompactedPackInSilence`.
