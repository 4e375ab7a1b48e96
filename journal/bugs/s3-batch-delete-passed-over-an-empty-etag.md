# A batch delete took an empty ETag for no condition

**How it showed.** A key with the ETag `""` was deleted, into the trash. The same value in `If-Match` is refused.

**Cause.** The gateway's helper turns an empty tag into none.

**Fix.** An empty tag matches no object, so that key gets `PreconditionFailed`.

**Test.** `TestAnEmptyETagInABatchDeletesNothing`.

**Cost.** None.
