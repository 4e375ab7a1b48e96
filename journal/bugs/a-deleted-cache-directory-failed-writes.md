# A deleted cache directory failed large writes

**Found by** an independent test of 2802e2b1, on public reports of other file systems.

**How it showed.** After `~/.cache/coppice` was cleared, writes that did not fit in memory failed with `ENOENT`.

**Cause.** Only the start of a mount made the spool's directory.

**Fix.** It is made whenever the spool's file is.

**Test.** `TestThePagesOfManyFilesTakeBoundedMemoryAndOneDescriptor`.
