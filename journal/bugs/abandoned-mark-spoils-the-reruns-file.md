# An abandoned mark spoiled another's rewrite

**Found by** an independent test of the Go SDK.

**How it showed.** A worker woke after its rerun had put the whole file. Its `Abandon` made that unfinished for good.

**Cause.** It recorded a dead writer in whichever content had the file's id.

**Fix.** Every abandonment requires that the file still names the mark.

**Test.** `TestAnAbandonedMarkLeavesAnothersRewriteWhole`, in `client/clustertest`.

**Cost.** None.
