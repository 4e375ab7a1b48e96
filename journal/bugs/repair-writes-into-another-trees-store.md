# A repair wrote into another tree's store

**Found by** an independent test of the operator's tools.

**How it showed.** `fsck --repair-from` with another tree's `--store` wrote this tree's data there, and printed "repaired".

**Cause.** The command only checked that some tree was there.

**Fix.** It names the place in its request for a check, and the server refuses that unless the root names the same.

**Rejected.** `backup` learns the root by holding collection. That is a commit, which a damaged tree may not be able to make.

**Test.** `TestBackupRepairAndRestore`.
