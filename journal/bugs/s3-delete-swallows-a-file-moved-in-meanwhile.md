# A delete by prefix took a run that had been swapped in

**Found by** an independent test of what keeps and deletes data.

**How it showed.** A client listed a run. An analyst moved that aside, and its rerun into its place. The deletes then took the rerun, and all calls succeeded.

**Cause.** A delete removed whatever had the key by then.

**Fix.** The endpoint remembers the version of each listing, and the committer refuses what has been moved to the key since: 409 `OperationAborted`. See [arrivals.md](../arrivals.md).

**Test.** `s3api.TestADeleteTakesNoArrivalThatItDoesNotKnowOf`.

**Cost.** Up to 32 MiB for an endpoint. Only the endpoint that has listed can guard.
