# A gateway's page acknowledged a delete

**How it showed.** A gateway answered a batch of deletes with 200 and a page, or with 202, and deleted nothing. The client of the store returned success.
To a collection that is only a leak. But a prune deletes a backup's objects once it believes that the manifest is gone, or the marker that lets the backup finish.

**Cause.** The AWS SDK finds no errors in a document that is not a `DeleteResult`.

**Fix.** Only 200 with a `DeleteResult` acknowledges a delete. Anything else is a passing failure, and is sent again.

**Test.** `sockettest.TestOnlyTheStoresOwnAnswerAcknowledgesADelete`.

**Cost.** A store that answers a batch of deletes with no document cannot be used.
