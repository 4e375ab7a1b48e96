# A block that took over 10 s never came

**How it showed.** The store gave a block a byte at a time. Its read began again every 10 s, and never ended. So did that of a whole pack of the catalog, for a damaged block's second half.

**Cause.** A search for a block had a fixed time.

**Fix.** It ends once no new bytes have come for 10 s. An object that always breaks off still ends it, so that the next search begins with a peer.

**Tests.** `blockstore.TestASearchGoesOnWhileItsBytesMove` and `TestABlockWhosePackAlwaysBreaksOffComesFromAPeer`.

**Cost.** One slow connection is not replaced after 10 s, unless hedging repeats its request. A search that moves goes on though nobody waits for it, and fills the cache.

**Limits.** Whoever waits keeps its own limit. For a block of the catalog in a command's check that is 30 s.
