# A gateway's page was taken for a stop marker

**How it showed.** A gateway answered one HEAD with a maintenance page that it served from a file. The server stopped until it was restarted.
A recovery that got such an answer left no marker, and the old cluster went on acknowledging writes.

**Cause.** Such a page has an ETag and a time, like any object, and only the marker's existence counted.

**Fix.** `stopmarker.Exists` believes a HEAD that gives the size of a marker. Any other object must also be in a listing, for which no page can pass.
Until then the marker counts as neither there nor absent, so nothing is published or deleted.

**Not chosen.** A GET after each HEAD that finds something. On a slow store the two would not fit in a look, and a replaced server would go on answering reads.
A page of exactly 81 bytes therefore [still stops a server](../answers-that-pass-for-the-stores.md).

**Test.** `stopmarker.TestAGatewaysPageStopsNoServer`, `stopmarker.TestAMarkerStopsAServerBeforeItIsListed` and `recovery.TestAGatewaysPageDoesNotLeaveTheOldClusterRunning`.

**Cost.** A marker that was made by hand stops reads only once it is listed.
