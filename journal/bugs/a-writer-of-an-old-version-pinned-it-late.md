# A `Writer` of an old version pinned it late

**Found by** an independent test of the Go SDK, by reading.

**How it showed.** `NewWriter` took no pin for 15 minutes, in which an old version could expire under its reads.

**Cause.** A handle counts on its version having been the newest just now.

**Fix.** `NewWriter` pins as a reader does, until the first save. That costs two writes if it takes over 3 s.

**Test.** `TestAWriterOfAGivenVersionPinsItSoon`.
