# A backup succeeded without an object that its place had lost

**How it showed.** After the place had lost one old chunk or pack, backups exited 0 for up to a month, and none could be restored.

**Cause.** A backup took the last one's word for old objects, and asked about only a share of them.

**Fix.** It [lists its place](../backups-by-change.md#what-a-backup-vouches-for), and copies again what is missing. A follower, and `--quick`, list a bounded share.

**Test.** `backup.TestTheNextBackupCopiesAgainAnyOneObjectThatItsPlaceHasLost`.
