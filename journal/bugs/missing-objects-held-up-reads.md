# Reads of missing objects held up all other reads

**How it showed.** 40 reads of files whose objects were missing blocked every other large read with the same `Budget`, as at an S3 endpoint, for three minutes.

**Cause.** A fetch kept its part of the pool through all its retries.

**Fix.** It gives that back at its first failure, and each later attempt holds room only while it runs.

**Test.** `client/clustertest/missing_objects_test.go`.

**Cost.** Bytes that a waiting read has got already, 1 MiB at most, are not counted meanwhile.
