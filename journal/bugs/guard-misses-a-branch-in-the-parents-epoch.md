# The guard against old disks misses a branch in an earlier epoch

This is open.

**Found by** an independent test of [the fix for unwritten branches](the-guard-passes-a-branch-that-nobody-wrote.md).

**How it shows.** Members start on old disks while the store hides the later commits, and nobody writes. At their next start the store shows everything, and they still serve the old tree, if the real branch had no failover. `recover` finds that fork, and takes the real tree.

**Cause.** A look searches the root's epochs and later ones. The real branch lies in the epoch before.

**Weighed, and not built.** To search each earlier epoch beyond the commit at which the next began. Every start would pay for that, and the first start, which is the one that matters, would be as blind as now. A false stop would take the whole cluster down, so such a search needs more testing than it could get.

**Test.** `rollback.TestAFalseStartIsStoppedThoughTheRealBranchHadNoFailover`, marked as expected to fail.
