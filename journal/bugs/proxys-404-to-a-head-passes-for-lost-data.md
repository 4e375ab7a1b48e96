# A proxy's 404 to a HEAD passed for lost data

**Found by** an independent test of the operator's tools.

**How it showed.** The store was away for a second, and its proxy answered 404. `fsck --imports` named sound files as damaged, and advised removing them.

**Cause.** The answer to a HEAD has no error document, by which [a GET's is told from a proxy's](gateways-404-passes-for-lost-data.md).

**Fix.** A 404 is believed at once if it has `x-amz-request-id`, which S3 sends with every answer. Otherwise the store must first answer a listing, and the HEAD is sent again.

**Rejected.** Confirming every such 404 by a GET would double the requests with which a backup asks what its place lacks.

**Cost.** On a store that sends no request id, a HEAD of a missing object takes three requests.

**Test.** `TestAPlain404ToAHeadIsBelievedOnlyIfTheStoreIsThere`.
