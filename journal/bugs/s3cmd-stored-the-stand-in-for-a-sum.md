# s3cmd stored the stand-in for a sum

**Found by** an independent attempt to break the mends of deletes. 2802e2b1 had no such stand-in.

**How it showed.** After `s3cmd modify` of a file of over 1 MiB that had not come through S3, `s3cmd get` warned that its "MD5 signatures do not match". The bytes were right.

**Cause.** A HEAD gives s3cmd a sum that matches no other, so that its `sync` sees every change. `modify` sends back the metadata that it has been given, and the endpoint stored that.

**Fix.** The endpoint never stores a stand-in.

**Test.** `s3api.TestAClientThatComparesSumsSeesAChangeOfTheSameSize`.
