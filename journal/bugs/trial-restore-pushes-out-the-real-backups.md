# A rehearsed restore pushed out the backups of the real one

**Found by** an independent test of the operator's tools.

**How it showed.** Two clusters were restored from one backup, and ran the same backup command. Both were let into one place, and a prune deleted the real one's backups.

**Cause.** A manifest told trees apart by the backup that they came from, which both shared.

**Fix.** It also has [the id that each restore draws](client-fails-over-into-another-tree.md). A tree that has drawn one is refused a place whose manifests have none.
A tree that format 6 restored keeps its place after the upgrade.

**Test.** `TestTwoRestoresOfOneBackupDoNotShareAPlace`.
