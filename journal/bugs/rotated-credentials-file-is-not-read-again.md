# A renewed file of credentials was not read again

**Found by** an independent test of the operator's tools.

**How it showed.** An agent renewed the temporary keys in the AWS SDK's file. When the old ones expired, writes stopped until the servers were restarted.

**Cause.** The SDK reads that file once, into a static provider.

**Fix.** Such keys are read again every minute, and after `ExpiredToken`. A file that gives none leaves the last ones in use.

**Test.** `TestAFileOfCredentialsIsReadAgain` in `storage/objstore/sockettest`.

**Cost.** Two small files are read each minute.
