# A repeated completion answers `NoSuchUpload` though the object was made

**How it showed.** A client missed the answer to `CompleteMultipartUpload` and asked again. If the endpoint's look at the object then failed,
it answered `NoSuchUpload`, which clients take for final.

**Cause.** Any failure of that look counted as the object being absent.

**Fix.** Only `NoSuchKey` does. Any other failure is the answer, so the client can ask again.

**Test.** `TestARepeatedCompletionThatCannotSeeTheObjectDoesNotDenyTheUpload`.

**Cost.** None.
