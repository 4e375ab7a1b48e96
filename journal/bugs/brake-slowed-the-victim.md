# The brake against storms throttled the pipeline

**How it showed.** While an analyst with her own token ran `coppice find`, or a bulk load, the pipeline's calls took 4 to 17 s. With the pipeline's own token the same work did far less harm.

**Cause.** The brake blamed the token with the most requests. A transaction counted as one, and a listing as none, and listings took no turns.

**Fix.** Work is counted, bulk work yields to ordinary requests, and a rate that was borne is never cut: see [storms.md](../storms.md).

**Test.** `crowd.TestTheBrake`, the other tests in its file, and `server.TestBulkWorkIsPacedOnlyWhileOthersAreAtWork`.
