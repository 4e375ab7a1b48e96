# An abort in a bucket's clone ended the original's upload

**Found by** an independent test of the connectors.

**How it showed.** A clone listed the uploads of its source. After an abort there, the original could not be completed.

**Cause.** The copy of an upload's directory passed for the upload, and named the same write lease.

**Fix.** An upload records its bucket, and no other shows or finds it.

**Test.** `s3api.TestACloneOfABucketHasNoneOfItsUploads`.

**Cost.** An upload does not follow a rename of its bucket.
