# One member that was cut off stopped `fsck`, `gc` and `import`

**Found by** an independent test of the servers under cuts of the network.

**How it showed.** Writes went on, but those commands failed every time with "no quorum". So they did beside a removed member that still ran.

**Cause.** They took the first server that was ready and not committing. A server stays ready without a quorum.

**Fix.** They prefer a server that knows of a committer, and is not stopping, stuck or without its store.

**Test.** `TestAJobPassesOverAServerThatHasNoQuorum` in `cli`.

**Cost.** None.
