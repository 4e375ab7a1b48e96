# A gateway's pages misled a recovery

**How it showed.** A page of a marker's size made `recover` leave no marker, so the old cluster went on. Any page in answer to a GET ended its wait to see the marker.
And after 64 pages in a row, in answer to its HEADs of commits, it searched for ever.

**Cause.** It never looked at the marker's content. The step of its search doubled with each commit that seemed to be there, until it overflowed to zero.

**Fix.** A recovery reads the marker, stores it unless the content is right, and waits until it reads that. The step has a bound.
An end of the log that pages have moved differs from the one that the next look finds, so the recovery looks again.

**Test.** `recovery.TestAPageOfAMarkersSizeDoesNotLeaveTheOldClusterRunning` and `TestAGatewaysPagesDoNotMoveTheEndOfTheLog`.

**Cost.** A marker that was made by hand is overwritten. [What is left](../answers-that-pass-for-the-stores.md) lies outside what is assumed of a store.
