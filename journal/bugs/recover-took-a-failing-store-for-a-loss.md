# Recover took a failing store for a loss

**How it showed.** The store refused some reads for a few minutes during `recover --accept-loss`. If they were of the catalog, acknowledged versions were given up for good.
If they were for the rebuilding of a lost root, that was abandoned. If they were of the trash, or only took over a minute, the trash was not rebuilt.

**Cause.** Any error in loading or rebuilding a version counted as a loss. The code cannot tell, since a missing pack is UNAVAILABLE too.

**Fix.** The search notes each object whose last read got no answer. While there is one, it gives nothing up, and fails with UNAVAILABLE. It waits an hour for a node of the trash.

**Test.** `TestAStoreThatFailsForAWhileCostsNothing` in `maintenance/recovery`.

**Cost.** If the store refuses a needed object for good, `recover` fails until that is deleted or readable. An object that is hidden for longer than `--settle` still counts as lost.
