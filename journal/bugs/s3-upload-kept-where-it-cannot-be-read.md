# An upload is kept where its token cannot read it

**How it showed.** A token could write a bucket, and read only its own directory there. It could begin an upload into that directory, but every part was denied, and so was the abort.

**Cause.** The upload's directory went to the highest place that the token could write.

**Fix.** It goes to the highest that the token can also read.

**Test.** `TestAnUploadIsKeptWhereItsTokenMayAlsoRead`.

**Cost.** The start of an upload makes one more read for each place that it tries.
