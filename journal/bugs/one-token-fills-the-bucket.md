# One token filled the bucket

**Found by** a reading of the promises, and then shown on real processes.

**How it showed.** A token whose directory had a quota of 10 MB rewrote a file of 4 MB until a bucket of 50 MB was full. No other token could then write.

**Cause.** A quota counts only the newest version. The history and the trash keep every earlier file.

**Fix.** Servers keep [a cushion](../cushion.md) in the bucket for what a token stores beyond its quota. When the bucket fills, they give that to the others, and refuse only such tokens.
We had first argued that no mend could keep the other promises, since any bound on a token's history refuses sound jobs. That overlooked that room can be taken beforehand.

**Tests.** `.ci/scenarios/one-token-fills-the-bucket`, `TestATokenThatFillsTheBucketWithinItsQuotaLeavesRoomForOthers` and `TestSmallRewritesGetACushionThatGoesWithTheirHistory`.
