# A resave that came before its writer's claim had ended left the file unfinished

**How it showed.** A file was resaved within seconds of its mount's death, or of the end of an outage. That succeeded, and the whole file stayed unfinished.

**Cause.** A resave takes the place of a dead writer. This one still counted as live, and became a dead one afterwards.

**Fix.** The record says whether the writer had a claim. If so, `Resave` waits while the file has a live writer, for at most twice the life of a claim lease.

**Test.** `TestAResaveFinishesForAWriterWhoseClaimIsStillLive`.

**Cost.** An entry does not say which claim it has, so a resave of a file that another has marked waits 16 s.
