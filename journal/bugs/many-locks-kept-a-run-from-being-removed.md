# Many locks kept a run from being removed

**Found by** an independent attempt to break the mends of the SDK.

**How it showed.** 400 clients held locks on 40,000 files, ten levels deep. `rm -r --force` of their run was refused as too costly. At 2802e2b1 it took 45 ms.

**Cause.** [The search for SDK holders](../locks-by-path.md) worked out the path of every locked file, even a mount's, and all of that counted towards the limit of one write.

**Fix.** A removal works out one path for each SDK holder, and none for a mount. The search is never cut short, and counts for at most 64 MiB, which uses up the token's share of the batch. That removal now takes 242 ms, on a busy machine.

**Test.** `TestTheLocksInADirectoryDoNotMakeItsRemovalTooCostly`.
