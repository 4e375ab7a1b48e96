# The disk cache dropped a chunk with room free

**Found by** an independent test of 2802e2b1, of CI.

**How it showed.** `TestTheDiskCacheOutlastsClientsAndMovesAndIsNotTrusted` failed in 3 of 250 runs on a busy machine.

**Cause.** A chunk waited 5 ms for room in the backlog. The semaphore refuses an ended context even if there is room, so a thread that lost its processor for 5 ms dropped the chunk.

**Fix.** Free room is taken first, whatever the time.

**Test.** That test. With the wait set to 0 it failed 5 of 5 before, and none after.
