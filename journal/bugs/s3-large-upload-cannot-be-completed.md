# A large upload was accepted part by part, and could not be completed

From about 7,000 parts of 16 MiB, Complete failed with "the request is over 4194304 bytes". So did the SDK's put of `api.MaxChunks` chunks, after uploading them all.
A copy of over 40,000 extents passed through the endpoint within one Complete, which no client waits for.

**Cause.** Everything had to fit one write, and `MaxChunks` was more than a write holds.

**Fix.** `MaxChunks` is 50,000, which fits, and the SDK's chunks grow sooner, so that they still hold 5 TiB. When one write is too much for a completion, the endpoint
appends the parts to a draft in the upload's directory, in as many writes as they need, and the last transaction clones it (`s3api/draft.go`). No byte moves, and the copying of bytes is gone.
Fewer chunks for each part would have mended only the first case, and slowed every upload.

**Tests.** `TestAnUploadOfTheMostPartsCanBeCompleted`, `TestACopyOfHundredsOfGigabytesMovesNoBytes`, `TestAFileMayHaveAsManyChunksAsTheLimitSays`.
`TestPartsWithTooManyExtentsForOneWriteAreJoined` replaces a test that expected the bytes to be copied.

**Cost.** The draft counts against quotas beside the copied parts, so such a copy needs room for twice its size for a moment. The SDK's chunks double after each 2,500, not 5,000,
and its largest stream is 5.1 TiB, where 4.9 TiB could be committed before.
