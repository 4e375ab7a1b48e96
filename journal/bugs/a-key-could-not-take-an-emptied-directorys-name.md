# A key could not take the name of a directory that had been emptied

**Found by** an independent test of 2802e2b1, of the clients.

**How it showed.** `out.parquet/` had been made on a mount. An S3 client deleted all its keys, and the listing was empty. A put of `out.parquet` still gave 409, for good.

**Cause.** An endpoint prunes only the directories that keys have implied, and a put refused any directory.

**Fix.** A put, a copy or an upload sends an empty directory to the trash, unless that is an object or has a quota. One that has empty subdirectories is still refused.

**Test.** `s3api.TestAKeyTakesThePlaceOfADirectoryThatNoListingShows`.
