# A restore that might not write among the backups took a prune for damage

**Found by** a reading of [the first fix](follower-prunes-the-backup-that-is-being-restored.md), and then shown on real processes, with a single prune.

**How it showed.** A prune deleted the backup that was being restored. The restore exited 10, called sound objects missing, and advised `--accept-loss`, which failed too.
Beside a follower, a restore of over 15 minutes with credentials that may only read could thus never end, unless it was given an hourly backup.

**Cause.** Such a reader cannot leave its sign, and did not ask why an object was missing.

**Fix.** A prune deletes the manifest first, so a reader that misses something looks for that. If it is gone, a restore without `--id` goes on with the newest backup, and keeps what it has copied.
Each round then copies only what has changed. With `--id`, and in `backup get`, the command fails as expired. A copy cannot go on, since it would mix two versions.
Taking the newest hourly backup by default would have lost up to an hour without being asked to.

**Test.** `TestARestoreWhoseBackupIsPrunedBlamesNoDamage`.
