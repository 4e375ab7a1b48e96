# A gateway's page was taken for a stop marker

**How it showed.** A gateway answered one HEAD with a maintenance page that it served from a file. The server stopped until it was restarted.
A recovery that got such an answer left no marker, and the old cluster went on acknowledging writes.

**Cause.** Such a page has an ETag and a time, like any object, and only the marker's existence counted.

**Fix.** `stopmarker.Exists` believes a HEAD that gives the size of a marker. Any other object must also be in a listing, for which no page can pass.
Until then the marker counts as neither there nor absent, so nothing is published or deleted.

A page of exactly a marker's 81 bytes [needed more](a-page-of-81-bytes-stopped-a-server.md).

**Test.** `stopmarker.TestAGatewaysPageStopsNoServer`, `stopmarker.TestAMarkerStopsAServerBeforeItIsListed` and `recovery.TestAGatewaysPageDoesNotLeaveTheOldClusterRunning`.

**Cost.** A marker that was made by hand stops reads only once it is listed.
