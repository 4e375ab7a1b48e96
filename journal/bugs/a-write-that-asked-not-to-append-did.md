# A write that asked not to append did

**How it showed.** In a review. `pwritev2` with `RWF_NOAPPEND`, which is how musl makes a `pwrite`, put its bytes at the end of a file that was open with `O_APPEND`, and gave no error.

**Cause.** Linux gives the mount the descriptor's flags, and not those of the call. The offset proves nothing, since that of an append is stale when another mount has appended.

**Fix.** If the offset of an append is not where the mount has the end, it reads the call's flags from `/proc`.

**Test.** `mount.TestAWriteThatAsksNotToAppendLandsAtItsOffset`.

**Cost.** A read of `/proc` for an append to a file that others have made longer than the kernel knows.

**Left open.** A caller that the mount may not trace, or that uses `io_uring`, still appends: `TestAnUnseenWriteThatAsksNotToAppendLandsAtItsOffset` is expected to fail.
So is `TestAWriteThatAsksToAppendFollowsAnotherMountsAppend`. A write with `RWF_APPEND` arrives as one at the end that the kernel knows, as every sequential write does.
So it overwrites what another mount has appended, and the former file goes to the trash. To tell the two apart would take a read of `/proc` for every write, and was not built.
