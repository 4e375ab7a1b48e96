# A gateway's page acknowledged a server's PUT

**How it showed.** A gateway answered a PUT with 200 and a page of its own, or with 202, and stored nothing. The servers' client of the store returned success,
which is all that a commit, a checkpoint or a backup waits for. It also took such a page, in answer to a HEAD, for an object, and a server stops when it finds its stop marker.

**Cause.** The AWS SDK takes any status from 200 to 299 for success. Only [the uploads of chunks](redirected-upload-acknowledged.md) had been mended.

**Fix.** Only 200, 201 or 204 with no body acknowledges a PUT. The answer to a HEAD must have an ETag or a time of modification. Anything else is a passing failure, and is sent again.
A page that is served from a file has both, so a HEAD still takes that for an object, [though not for a stop marker](a-gateways-page-was-taken-for-a-stop-marker.md).

**Test.** `sockettest.TestOnlyTheStoresOwnAnswerAcknowledgesAPut` and `sockettest.TestAGatewaysPageIsNoObject`.

**Cost.** A store that sends a body with its acknowledgement cannot be used. It could not be for chunks either.
