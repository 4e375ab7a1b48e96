# A write without the right ended as unknown if it had been sent twice

**How it showed.** On a starved machine, aborting an S3 upload with a token that may not delete failed with `InternalError`.
The endpoint tries a delete first, and another way if that is denied.

**Cause.** The client had left a silent stream, and sent the write again. A server denies a write before any commit, so the denial
says nothing of the first attempt, and the client reported "outcome unknown".

**Fix.** If the denial names a path, the token is still good. The client then asks the reply cache what became of the write, and reports that.
Taking the denial as final was the other option, but would be a wrong answer on the day that two versions of the server disagree about a right.

**Test.** `clustertest.TestAWriteWithoutTheRightIsDeniedAlsoWhenItIsRepeated`, and `TestARepeatThatIsDeniedSaysWhatBecameOfTheFirstAttempt` for a first attempt that was applied or is on its way.

**Cost.** One more commit for such a write. The question has a Timeout of its own, within the caller's deadline.
