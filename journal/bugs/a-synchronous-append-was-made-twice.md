# Part of a large synchronous append was made twice, with no error

**How it showed.** With `O_APPEND` and `O_SYNC`, a write of over 1 MiB met a failed save. The program saw no error, and the file had the last part of that write twice.

**Cause.** Linux sends such a write as several requests. If one but the first fails, it drops the error and reports a short write, so the program sends the rest again.
But the mount keeps what it could not save, and the next save had both copies.

**Fix.** After such a failure, the next append of that process through that handle fails with the same error, and adds nothing (`noteUnheard` in `mount/write.go`).

**Test.** `mount.TestASynchronousAppendWhoseLastSaveFailsIsNotMadeTwice`.

**Afterwards.** At first the error waited for the handle alone. Another process that shared the descriptor was given it, and the first made its part twice after all:
`TestTheFailureOfASynchronousAppendWaitsForTheProcessThatMadeIt`.

**Cost.** Unless the mount sees that the request was all of a `write`, a program that has had the error gets it once more.

**What lost.** Taking the bytes back, since the save may have been applied.
