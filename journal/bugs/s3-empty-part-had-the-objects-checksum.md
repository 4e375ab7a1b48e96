# An empty part comes with the checksum of its whole object

**How it showed.** An upload with a full-object checksum had an empty last part. boto3 read that part by its number, and reported a wrong checksum.

**Cause.** The checksum was left out only for a range, and no bytes make no range.

**Fix.** It is sent only with all of the object's bytes.

**Test.** `TestAnEmptyLastPartDoesNotComeWithTheChecksumOfTheObject`.

**Cost.** Nothing.
