# A gateway's page of 81 bytes stopped a server

**How it showed.** A gateway answered one HEAD of the stop marker with a page that was exactly as long as a marker. The server stopped until it was restarted. Nothing was lost.

**Cause.** [A server believed any HEAD that gave a marker's size.](a-gateways-page-was-taken-for-a-stop-marker.md)

**Fix.** Such a HEAD is followed by a GET. The marker's content stops the server, and any other content counts only if a listing has the key. Until one of them answers, the look allows nothing.
If the two requests do not fit in one look, the next look begins with the GET. So a slow store does not keep a replaced server answering reads.

**What failed.** At first a GET that found nothing counted as a look that found nothing, and one that failed was only repeated. A server whose HEADs showed its marker then went on with commits, or with reads.
Now the listing decides in those cases too, and only a HEAD can say that there is no marker.

**Tests.** `stopmarker.TestAPageOfAMarkersSizeNeitherStopsAServerNorHidesAMarker`. `TestAMarkerStopsAServerWhoseLooksHaveTimeForOnlyOneRequest` guards the slow case, and `TestAMarkerThatCannotBeReadStopsAServer` and `TestAMarkerThatOnlyAHeadShowsAllowsNoCommit` what failed.

**Cost.** A replaced server stops one GET later. While the store shows its marker only now and then, it may stop some looks later.
