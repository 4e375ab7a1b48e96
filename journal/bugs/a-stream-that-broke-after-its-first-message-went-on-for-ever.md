# A stream that broke after each first message went on for ever

**How it showed.** With staged servers. One sent the first frame of a watch, which needs nothing from the store, and then failed, as one that cannot read the history would.
The client asked that server again for as long as its context lasted, although another could serve. And a diff that always broke after its first page ignored `Timeout`.

**Cause.** An attempt counted as a success once it had its first message. A watch sends one again each time, and a diff starts from the beginning.

**Fix.** A stream's breaks count against its server as a request's failures do. A diff gives up once it has got no further for `Timeout`, and in over ten breaks.

**Tests.** `client.TestAWatchLeavesAServerThatFailsAfterEachFirstFrame` and `TestADiffThatGetsNoFurtherFailsInTime`.

**What failed.** At first `Timeout` alone ended a diff. One that took longer than that to get back to where it was then failed at the second server of a rolling restart: `TestASlowDiffOutlastsARollingRestart`.

**Cost.** A client moves to another server if one stream breaks twice on the same one. A watch still waits for as long as no server can read the next commit.
