# A streamed chunk with a false signature was saved

Whoever had seen a signed streaming PUT could send it again with other bytes, and end the body before the last, empty chunk.

**Cause.** The gateway checks a chunk's signature on reading the next one's header, and takes the end of its input for the end of the object.

**Fix.** Its input (`frames`, in `s3api/wire.go`) never ends in EOF, so only a checked last chunk ends an object. The same reader refuses a negative size,
on which the gateway panicked, and bounds the trailer, which it held at any length.

**Tests.** `TestAChunkWithAFalseSignatureIsNeverSaved`, `TestASignedStreamCountsOnlyWithItsLastChunk`, `TestATrailerIsBounded`.
