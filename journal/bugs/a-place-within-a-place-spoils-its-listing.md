# Backups at PLACE/backups spoilt those at PLACE

**Found by** an independent test of the operator's tools.

**How it showed.** `list`, `prune`, `get` and `restore` of the outer place exited 10.

**Cause.** Every key under `backups/` was taken for a manifest.

**Fix.** The keys that an inner place has there are passed over.

**Test.** `TestBackupRepairAndRestore`.
