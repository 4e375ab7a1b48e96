# A silent store held a close past its timeout

**Mended for a store that is silent or refuses connections. It is open for one that answers with errors, and for reads.**

**How it showed.** The store took connections and never answered. A `close` on a mount with `--timeout 4s` blocked for 632 s, and `kill -9` could not end the program meanwhile.
And with a timeout of half an hour, an upload failed after some minutes of an outage.

**Cause.** The upload of a chunk ignored the timeout. An attempt is given 30 s without progress, and the time of its bytes at 64 KiB/s. Attempts go on for three minutes more, and a save sends a failed chunk again.

**Fix.** Attempts go on for the timeout, if that is longer than three minutes. And while an upload is quiet, the client sends unsigned `HEAD` requests for `/` to the store's host.
The upload fails once it has not moved, and no request has been answered, for the timeout and for the time of the bytes that a probe may be queueing behind. That is at most 4 MiB, at 128 KiB/s.

On a mount with a timeout of 4 s, the close of 300 KiB then failed after 9 s, and that of 40 MiB after 38 s. Through a proxy that moved 256 KiB/s and queued up to 4 MiB, this rule cut none, though [an older one did](many-uploads-stall-behind-a-proxy.md).

**What failed.** Ending an attempt that has made no progress for the timeout. The client sees only what the socket takes, which is megabytes at once.
So with a timeout of 4 s, that failed a chunk of 2 MiB on a real socket that moved 256 KiB/s throughout. A thin link would never save the file.
At first a refused connection counted as an answer, so a store that was down still held a close for minutes.
And each probe of a silent store left a TLS handshake waiting for ever, on one of the client's 512 connections. Now a handshake ends after two minutes.
The kernel's count of acknowledged bytes was not tried. It could shorten the extra wait, but not behind a proxy.

**Tests.** Those of `silent_store_test.go` and `silence_test.go` in `client`. `TestAnUploadToAStoreThatAnswersWithErrorsEndsAfterTheTimeout` and `TestAReadFromASilentStoreEndsAfterTheTimeout` are marked as expected to fail.

**Cost.** With a long timeout, a save to a store that stays away blocks for that long, and twice that if a chunk is sent again. With a short one, a save now fails in an outage that it used to outlast, and its bytes are kept.
The store gets up to one refused request a second from each client whose uploads are quiet.

**What is open.** A store that answers with errors is tried for some minutes, since one that only throttles says the same, and to give up would fail a job that can finish. So is a read, which must outlast a fresh key that the store hides.
No fix has been tried for these. The same wait is meant for the upload of a stream, as by `coppice put` or S3, since a failure would throw away all that it has sent.
