# S3 takes an empty version for the newest

**How it showed.** With `versionId=`, as a script sends it whose variable was never set, a get or a copy gave today's bytes, and a delete removed the object.

**Cause.** An empty version is how an address says that it names none.

**Fix.** As in S3, an empty `versionId` is refused, in a request's parameters, in a copy's source, and in a batch delete, which the fix missed at first.

**Test.** `TestAnEmptyVersionIsNotTakenForTheNewest`.

**Cost.** Nothing.
