# The guard against old disks missed a branch in an earlier epoch

**Found by** an independent test of [the fix for unwritten branches](the-guard-passes-a-branch-that-nobody-wrote.md).

**How it showed.** Members started on old disks while the store hid the later commits, and served the old tree. At their next start the store showed everything, and they still did, if the real branch had had no failover.

**Cause.** The first look did not wait for the store. A later one searched the root's epochs and those after, and the real branch lay in the epoch before.

**Fix.** A start that rests on disks [waits out the store's delay](../memos.md#when-a-start-waits-for-the-store), and looks again.
Each look also follows the root's own branch back, through eight epochs at most, until it meets a client's change. An earlier epoch that has published a version with which a later one began is proof of a fork.
The walk goes by the commits' parents, and not by the epochs' records, which may be the other branch's: the real tree would then be stopped by its own commits.

The test found a second hole. A tree in which no file had ever changed counted as written at its first commit, so the real branch passed for an abandoned one.

**Tests.** `TestAStartOnDisksWaitsOutTheStoresDelay`, `TestAFalseStartIsStoppedThoughTheRealBranchHadNoFailover` and `TestOnlyTheFalseOneOfTwoBranchesIsStopped` in `engine/rollback`,
and `TestAnOldDiskAnswersOnlyByVersionWhileTheStoreHidesWhatItLacks` in `server`.

**Cost.** One more request at a start, or a few for each epoch in which no file was changed.
