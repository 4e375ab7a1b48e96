# An item passed for whole though it began as an unfinished copy

**Found by** an independent attempt to break the mends of the mount, with more seeds of the committer's model of saves. It was not shown on a mount.

**How it showed.** An open file was replaced by a copy of itself, and its writer's append followed the name. When that file was displaced in turn, the writer's item in the trash was whole. The model was right: a copy may lack that writer's later saves.

**Cause.** The item was a part only if its start had a writer of another name. The record in a copy has the same name, and is a dead writer all the same.

**Mend.** The writer's own record has been taken off by then, so any that is left counts. A replay takes the result from the log.

**Test.** `commit.TestSavesAgreeWithTheModel`, which now makes two histories of each kind. With `-save-seeds 15`, 23 of 45 failed, and none does now.
