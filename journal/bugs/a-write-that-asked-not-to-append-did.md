# A write that asked not to append did

**How it showed.** In a review. `pwritev2` with `RWF_NOAPPEND`, which is how musl makes a `pwrite`, put its bytes at the end of a file that was open with `O_APPEND`, and gave no error.

**Cause.** Linux gives the mount the descriptor's flags, and not those of the call. The offset proves nothing, since that of an append is stale when another mount has appended.

**Fix.** If the offset of an append is not where the mount has the end, it reads the call's flags from `/proc`.

**Test.** `mount.TestAWriteThatAsksNotToAppendLandsAtItsOffset`.

**Cost.** A read of `/proc` for an append to a file that others have made longer than the kernel knows.

**The other way round.** A write with `RWF_APPEND` arrives as one at the end that the kernel knows, as every sequential write does. So it overwrote what another mount had appended:
of 1,200 lines from four mounts, 304 were left. The mount now reads the call's flags for a write at the end, until a plain write has made the file longer, and again after each save.
From such a write until its save, others' appends are overwritten whatever the later calls ask for. Once the file has changed from elsewhere, the kernel's end may be anywhere, so every write is looked at.
All 1,200 lines now arrive whole. The tests are `TestAWriteThatAsksToAppendFollowsAnotherMountsAppend` and `TestWritesThatAskToAppendGoOnDoingSoAfterASave`.

That costs a sequential writer one read of `/proc` for each save, and a writer to a file that has changed from elsewhere one for each write, of some tens of microseconds.
To look only at files that already have saved bytes would have missed two mounts that start a log together.

**Left open.** The flags of a caller that the mount may not trace, or that uses `io_uring`, are not seen. `TestAnUnseenWriteThatAsksNotToAppendLandsAtItsOffset`
and `TestAnUnseenWriteThatAsksToAppendFollowsAnotherMountsAppend` are expected to fail.
