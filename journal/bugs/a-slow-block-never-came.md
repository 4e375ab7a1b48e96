# A block that took over 10 s never came

**How it showed.** The store gave a block a byte at a time. Its read began again every 10 s, and never ended. So did that of a whole pack of the catalog, for a damaged block's second half.

**Cause.** A search for a block had a fixed time.

**Fix.** It ends once no new bytes have come for 10 s. An object that always breaks off still ends it, so that the next search begins with a peer.
One that moves begins afresh after 11 s, with the peers, and then each time after twice as long. A command waits for a block for as long as it moves.

**What failed.** At first a search that moved was never cut off. One slow connection then held up every reader of its block, though a peer or another request would have served it.

**Tests.** `blockstore.TestASearchGoesOnWhileItsBytesMove` and `TestABlockWhosePackAlwaysBreaksOffComesFromAPeer`, `TestABlockThatTricklesComesFromAPeerOrAnotherRequest` and `TestACommandsScanWaitsForABlockOnlyWhileItMoves`.
`backup.TestARecoveryGivesUpNoVersionForABlockThatTrickles` guards a recovery.

**Cost.** Where every connection is slow, a block that needs over 11 s takes up to three times as long. A search that moves goes on though nobody waits for it, and fills the cache.

**Limits.** A request to a server keeps its own limit.
