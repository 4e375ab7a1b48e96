# A redirected upload was acknowledged with nothing stored

**How it showed.** A gateway in front of the store answered a chunk's PUT with a 302 to a page of its own. `Put` succeeded, and the file could never be read.

**Cause.** Go's HTTP client followed the redirect as a GET, and the SDK took the page's 200 for the answer to the PUT.

**Fix.** The SDK follows no redirect, with a caller's `HTTPClient` too. Only 200, 201 or 204 with no body acknowledges a PUT, so a gateway's page or its 202 does not.

**Test.** `TestAChunkWhosePutWasRedirectedIsNotTakenForStored`, `TestOnlyTheStoresOwnAnswerAcknowledgesAChunk`.

**Cost.** A store that redirects its own signed requests cannot be used. The servers never followed those either.
