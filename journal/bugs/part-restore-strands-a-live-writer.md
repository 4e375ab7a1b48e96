# The restore of a part of an item stranded a live writer

**Found by** an independent test of [the fix that restores parts](many-removals-of-a-task-cannot-be-restored-by-path.md), of which it was a regression.

**How it showed.** A run was rolled back under a job. `trash restore` of its output exited 0, but that file stayed unfinished, and the whole output went to the trash under another name.

**Cause.** A part is a clone. Its item stays, and so remains the home of its writers, who take the clone for another's file.

**Fix.** A restore by path takes no part that has an unfinished file. It names the item, as before, and finds the writer's own item once there is one.

**Test.** `clustertest.TestNothingPrivateOrUnfinishedComesOutOfADirectoryThatWasRolledBack`.
