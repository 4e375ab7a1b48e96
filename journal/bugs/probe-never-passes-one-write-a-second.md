# The probe never passed a store that takes one write a second to a key

**Found by** an independent test against real stores, with a mock of that limit.

**How it showed.** `init` timed out.

**Cause.** A step of the probe sends several PUTs to one key, and was repeated whole after a 429. So its second PUT was always too early.

**Fix.** A request that is throttled is repeated by itself.

**Rejected.** A key for each PUT. The test of `If-None-Match` needs two on one key.

**Test.** `TestAProbePassesAStoreThatTakesNoTwoWritesInARow` in `storage/objstore/sockettest`.

**Cost.** On such a store a probe takes about 8 s.
