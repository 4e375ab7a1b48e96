# Reads of old versions doubled a server's memory

**Found by** an independent test of 2802e2b1, of large trees.

**How it showed.** Four readers of versions from a rewrite of 800,000 files took a server with a bound of 3,584 MiB to 6,543 and 8,258 MiB.

**Cause.** The cache of versions counted changes, and held four of any size while four more were being rebuilt. One change can keep a whole leaf.

**Fix.** A version carries the weight that the tail is bounded by. Those held and those being rebuilt share one limit, the tail's. A rebuild takes room for a leaf for each change, or waits with nothing in hand.
Light ones take no room. The price is that rebuilds of over 20,000 changes run one at a time.

**Test.** `TestTheVersionCacheHoldsManyLightVersionsOrOneHeavyOne` and `TestHeavyVersionsAreRebuiltInTurnAndLightOnesPassThem`.
