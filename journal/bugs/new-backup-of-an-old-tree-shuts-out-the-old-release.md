# A new binary's backup of an old tree shut the old release out of its backups

**Found by** an independent test of the operator's tools.

**How it showed.** The new binary took one backup of a cluster of format 6. The old release could then not list, take, prune or restore backups there, though the tree had never been upgraded.

**Cause.** A backup is always in the binary's format.

**Fix.** A tree that awaits its upgrade is refused, before anything is written.

**Rejected.** Writing the backup in the old format would need a second writer of commits, for that case alone.

**Test.** `TestATreeThatAwaitsItsUpgradeIsNotBackedUp`.
