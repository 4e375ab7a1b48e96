# Old disks went unnoticed behind eight empty epochs

**Found by** an independent test of 2802e2b1, of the core.

**How it showed.** All members came back from snapshots, after which ten committers had stored nothing and an eleventh had taken a write. The store's listings lagged. The cluster served the old tree, and took writes.

**Cause.** The look in the bucket asked by name for the records of only eight epochs, and an epoch that stored nothing has none. It also passed if either the listings or the reads by name had succeeded.

**Fix.** A start that rests on disks asks for 1,024 records, as `recover` does, once it has waited out the store's delay. That look needs every answer. Any other needs every read beyond the root. What a failed look has found still counts as proof.
A tree that awaits `upgrade` takes no probe, and now waits 12 s instead of not at all.

**Cost.** 1,024 GETs for each server after a power cut, 128 at a time. Waiting until a probe is listed was not chosen: nothing is assumed of listings, so that wait has no bound.

**Tests.** `TestOldDisksAreNotServedWhateverTheStoreFailsToTell`, `TestATreeThatAwaitsAnUpgradeWaitsOutTheStoresDelayToo`.
