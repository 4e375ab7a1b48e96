# `recover` took a backup's own commit for the newest

**Found by** an independent test of the operator's tools.

**How it showed.** An operator had synced what the bucket lacked back from the backups. A later `recover` exited 0 at the backup's version, without the writes since, and a revoked token worked again.

**Cause.** A backup ends with a commit of its own, in the next epoch, and `recover` follows the highest epoch.

**Fix.** The listing of epochs leaves out those that consist of such a commit, so `relocate` ignores them too. The search passes over one that did not show in time for that.

**Test.** `TestABackupsOwnCommitIsNoPartOfTheLog` in `maintenance/recovery`.

**Cost.** A GET for each epoch that has a single commit, in each listing.
