# A lock that had failed stayed held

**Found by** an independent test of mounts under faults.

**How it showed.** An `fcntl` lock gave `ESTALE`, and other mounts were refused its range.

**Cause.** The grant was given back only if the owner had held nothing before.

**Fix.** `giveBack` releases what was gained, and makes shared again what was.

**Test.** `TestALockThatFailsLeavesItsOwnerWithWhatItHad`.

**Cost.** None.
