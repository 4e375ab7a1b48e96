# `fsck` gave up during an election

**Found by** an independent test of 2802e2b1, of CI.

**How it showed.** `fsck` exited 7, "no quorum", while the register had no leader for a moment. That failed `TestRecoverAndThenFsck` on a busy machine.

**Cause.** It asked for the newest state once. So did each step of `import`.

**Fix.** Both use the loop that collection had, now `retry.ThroughFailover`. The mending of copies needs none, since it comes round again by itself.

**Test.** `TestACheckThatBeginsDuringAnElectionWaitsForIt`.
