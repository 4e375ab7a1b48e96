# One token's stalled XML took all of the S3 endpoint's requests

6,144 requests whose XML never ended left every other token with 503. They did not count against `--token-requests`, had no deadline, and outlasted the token.

**Cause.** A request was counted only while the backend served it, and the gateway reads a document before that.

**Fix.** A request is counted once, from the first read of its body or the first call of the backend, until its answer has been sent (`s3api/exchange.go`).
Every read and write has a deadline. A token keeps open only as many connections as it may have requests, since idle ones could fill the endpoint too.
Each 64 KiB of a document counts as one more request, which bounds a token's documents to 256 MiB.

**Tests.** `TestStalledDocumentsCannotTakeTheS3EndpointFromOtherTokens`, `TestAStalledDocumentEndsWithItsToken`, `TestALargeDocumentCountsAsSeveralRequests`,
`TestIdleConnectionsTakeOnlyTheirTokensShare`, `TestARequestCountsUntilItsAnswerIsTaken`.

**Cost.** A connection that is idle for five minutes is closed.
