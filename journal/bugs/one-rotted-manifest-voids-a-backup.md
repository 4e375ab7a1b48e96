# One rotted bit in a manifest voided its backup

**Found by** an independent test of backups.

**How it showed.** All data was sound, but `backup restore --accept-loss` and `backup get` gave nothing.

**Cause.** Only the manifest has a backup's root, and it had one copy.

**Fix.** A spare is written first, among the backup's lists. It stands in for a manifest that shows and is damaged.
A missing one was [mended later](a-lost-manifest-voids-a-backup.md).

**Left.** Backups of earlier formats have no spare.

**Test.** `TestABackupOutlastsARottedManifest`. `TestARottenManifestHidesNoOtherBackup` now rots both copies, and expects what it did.
