# A gateway's page of 81 bytes stopped a server

**How it showed.** A gateway answered one HEAD of the stop marker with a page that was exactly as long as a marker. The server stopped until it was restarted. Nothing was lost.

**Cause.** [A server believed any HEAD that gave a marker's size.](a-gateways-page-was-taken-for-a-stop-marker.md)

**Fix.** Such a HEAD is followed by a GET. The marker's content stops the server, and any other content counts only if a listing has the key. Until one of them answers, the look allows nothing.
If the two requests do not fit in one look, the next look begins with the GET. So a slow store does not keep a replaced server answering reads.

**If the GET finds nothing,** the server goes on, though the HEAD may have been right. A store that hides the marker from that GET could have hidden it from the HEAD,
so [what a recovery assumes](../../docs/guarantees.md#what-coppice-recover-assumes) is the same.

**Tests.** `stopmarker.TestAPageOfAMarkersSizeNeitherStopsAServerNorHidesAMarker`. `TestAMarkerStopsAServerWhoseLooksHaveTimeForOnlyOneRequest` guards the slow case.

**Cost.** A replaced server stops one GET later. While the store shows its marker only now and then, it may stop some looks later.
