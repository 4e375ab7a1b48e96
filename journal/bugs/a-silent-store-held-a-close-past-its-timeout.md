# A silent store holds a close past its timeout

This is open for a short timeout, and mended for a long one.

**How it showed.** The store took connections and never answered. A `close` on a mount with `--timeout 4s` blocked for 632 s, and `kill -9` could not end the program meanwhile.
And with a timeout of half an hour, an upload failed after some minutes of an outage.

**Cause.** The upload of a chunk ignored the timeout. An attempt is given 30 s without progress, and the time of its bytes at 64 KiB/s. Attempts go on for three minutes more, and a save sends a failed chunk again.

**Fix.** Attempts go on for the timeout, if that is longer than three minutes.

**What failed.** Ending an attempt that has made no progress for the timeout. The client sees only what the socket takes, which is megabytes at once.
So with a timeout of 4 s, that failed a chunk of 2 MiB on a real socket that moved 256 KiB/s throughout, on which it is stored in 8 s today. A thin link would never save the file.
A fix needs another sign of life: the kernel's count of acknowledged bytes, which a proxy hides, or a small request to the store beside the upload. Neither has been tried.

**Test.** In `client`, `TestAnUploadToASilentStoreEndsAfterTheTimeout` is expected to fail. `TestALongTimeoutWaitsThroughAnOutageOfTheStore` shows the fix,
and `TestAShortTimeoutDoesNotCutAnUploadThatMovesInBuffers` is what the failed attempt broke.

**Cost.** With a long timeout, a save to a store that stays away blocks for that long, and twice that if a chunk is sent again.
