# A stall of the servers failed `fsck` and `gc`

**Found by** an independent check of the promises, once, while the whole machine stalled.

**How it showed.** All servers were paused for 27 s. The commands exited 7 and 8, with "keepalive ping failed to receive ACK".

**Cause.** A job [started again](a-rolling-restart-fails-fsck-and-gc.md) only if its server then did not answer. One that had woken by then seemed to have failed the job itself.

**Fix.** It also starts again if the connection broke. That alone met "no quorum", so for 15 s after a break it repeats any passing failure.

**Test.** `TestAJobStartsAgainIfItsConnectionBreaks`.
