# A synchronous append of 1 MiB was torn

**How it showed.** With `O_APPEND` and `O_SYNC`, a write of 1 MiB from a buffer that starts inside a page was cut in two, and another mount's appends landed in the gap.

**Cause.** Linux sends such a write as two requests, and [the fix for `O_SYNC`](a-synchronous-write-was-not-saved.md) saved after each.

**Fix.** When a request may be a first part, the mount reads the length of the caller's `write` from `/proc`. If more is coming, it leaves the save to the second part.

**Test.** `mount.TestASynchronousAppendOfAMebibyteIsSavedInOnePiece`.

**Cost.** A read of `/proc` for a synchronous append of within a page of 1 MiB.

**What cannot be mended.** A mount that may not trace the caller gets the same request for a first part as for a whole write of that length.
It must save the one before it answers and must not save the other, so it saves: a torn append loses no byte.

**Afterwards.** The second part never comes if the buffer's last page faults, or `RLIMIT_FSIZE` ends the write just there, and it saved nothing if a quota refused it. That short write returned unsaved.
Now the mount also reads the caller's limit and the next byte of its buffer, and a second part that is refused saves the first.
The tests are `TestASynchronousAppendThatIsCutShortIsSavedWhenItReturns` and `TestASynchronousAppendThatEndsAtTheLimitOfAFilesSizeIsSavedWhenItReturns`.
If the one save of both parts fails, Linux still reports the first as written. The program [hears of it when it sends the rest](a-synchronous-append-was-made-twice.md).
