# On MinIO, a follower's prune still stopped a long backup

**Found by** an independent test of the operator's tools.

**How it showed.** A single backup that had run for over 10 minutes failed at a follower's prune. On SeaweedFS one exited 0 although a prune had deleted its marker.

**Cause.** Its [sign of life](followers-prune-stops-every-long-backup.md) had a key beneath that of its marker. MinIO does not list such a key, and SeaweedFS makes a directory of the marker.

**Fix.** The sign lies beside the marker. No other key of ours lies beneath another.

**Test.** `TestAFollowerPutsOffItsPruneForASingleBackup`, whose store now lists as MinIO does.
