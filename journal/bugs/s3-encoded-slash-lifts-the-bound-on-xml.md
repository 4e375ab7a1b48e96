# An encoded slash got round the bound on XML

With `POST /bucket%2Fkey?uploadId=1`, any token had the S3 endpoint read a body of any size into memory.

**Cause.** The endpoint told a document from an object by the path as it was sent, and the gateway by the decoded one.

**Fix.** `scopeOf` reads the path as the gateway does, and the request's row in `operations` says what its body is.

**Test.** `TestNoSpellingOfAPathLetsS3ReadADocumentOfAnySize`.
