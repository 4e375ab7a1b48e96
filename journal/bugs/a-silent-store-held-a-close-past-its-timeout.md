# A silent store held a close past its timeout

**Mended for a store that is silent or refuses connections. It is open for one that answers with errors, and for reads.**

**How it showed.** The store took connections and never answered. A `close` on a mount with `--timeout 4s` blocked for 632 s, and `kill -9` could not end the program meanwhile.
And with a timeout of half an hour, an upload failed after some minutes of an outage.

**Cause.** The upload of a chunk ignored the timeout. An attempt is given 30 s without progress, and the time of its bytes at 64 KiB/s. Attempts go on for three minutes more, and a save sends a failed chunk again.

**Fix.** Attempts go on for the timeout, if that is longer than three minutes. And while an upload is quiet, the client sends unsigned `HEAD` requests for `/` to the store's host.
The upload fails once it has not moved, and no request has been answered, for the timeout and for the time of the bytes that a probe may be queueing behind. That is at most 4 MiB, at 128 KiB/s.

On a mount with a timeout of 4 s, the close of 300 KiB then failed after 9 s, and that of 40 MiB after 38 s. Through a proxy that moved 256 KiB/s and queued up to 4 MiB, this rule cut none, though [an older one did](many-uploads-stall-behind-a-proxy.md).

**The second wait.** With `--timeout 3s`, the outside scenario `silent-store` still saw a `write` take 74 s. It waited 37 s for a save of its file that was under way, and then sent that save's chunks again.
Now an upload that begins within 32 s of such a failure holds its bytes back until the store answers something. So they cannot delay its probes, and it fails 2 s after the timeout. Other uploads under way are still allowed for, so on a busy mount a call can still wait twice.
A rule for each call of the Writer would not do, since the first wait is for the mount's lock on the file. The scenario, unchanged, failed with seed 10003 before this fix and passed after it.

Two faults lay beside it. A save that began just after the store was back could fail with a chunk that was given up a moment later. Now it sends again a chunk that failed before the save's own timeout was over.
And if the sockets had taken no bytes, the probes spanned one pause less than the timeout, so a shorter outage could fail an upload.

**What failed.** Ending an attempt that has made no progress for the timeout. The client sees only what the socket takes, which is megabytes at once.
So with a timeout of 4 s, that failed a chunk of 2 MiB on a real socket that moved 256 KiB/s throughout. A thin link would never save the file.
At first a refused connection counted as an answer, so a store that was down still held a close for minutes.
And each probe of a silent store left a TLS handshake waiting for ever, on one of the client's 512 connections. Now a handshake ends after two minutes.
The kernel's count of acknowledged bytes was not tried. It could shorten the extra wait, but not behind a proxy.

**Tests.** Those of `silent_store_test.go` and `silence_test.go` in `client`. `TestAnUploadToAStoreThatAnswersWithErrorsEndsAfterTheTimeout` and `TestAReadFromASilentStoreEndsAfterTheTimeout` are marked as expected to fail.

**Cost.** With a long timeout, a save to a store that stays away blocks for that long, and twice that if a chunk is sent again. With a short one, a save now fails in an outage that it used to outlast, and its bytes are kept.
The store gets up to one refused request a second from each client whose uploads are quiet.
In the 32 s after a failure, a save can fail although the store is back, if that answers no probes, or if what a thin link still holds delays them for longer than the timeout. A later save succeeds.

**What is open.** A store that answers with errors is tried for some minutes, since one that only throttles says the same, and to give up would fail a job that can finish. So is a read, which must outlast a fresh key that the store hides.
Two fixes were tried. With them both marked tests passed, and neither was kept:

- An answer of 500 or more counted as silence. With the default timeout, a store that said 503 for 59 s then failed a save and a read after 37.5 s, and both succeed without it. If it said 403 to the probes, the fix did nothing.
- A read was watched as an upload is. A key that was hidden for 59 s was still read. But with the default timeout a silence of 59 s failed a read that now outlasts it, and nothing is kept for a read to go on with.
  And reads share their fetches, so with a timeout of 4 s, one that began after the store was back failed with the fetch that it had joined.

The same wait is meant for the upload of a stream, as by `coppice put` or S3, since a failure would throw away all that it has sent.
