# Another rewriter's lock mixed two rewrites

**Found by** the exhaustive test of one file.

**How it showed.** Two programs on one mount had emptied a file. One locked it, and the other's next write went into the bytes of a third mount's job.

**Cause.** The lock ended the output of the handle that both share.

**Fix.** Only a write through the locked descriptor does.

**Cost.** None.

**Test.** `mount.TestStoriesThatHaveBrokenAPromise`.
