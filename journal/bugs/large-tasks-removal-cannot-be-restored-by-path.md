# What a large task had removed could not be restored by its path

**Found by** an independent test of the fixes to tasks.

**How it showed.** A task removed a file and added 10,100 names. `coppice trash restore` of the file's path was refused.

**Cause.** All changes were made in a draft of the directory, so the item had the draft's path.

**Fix.** What is removed stays in the draft, and the write that puts that in place removes it.

**What lost.** An item of the draft could carry the directory's path. But it would then be in the trash before the task had landed, or though it never did.

**Test.** `workspace.TestWhatALargeTaskRemovesIsRestoredByItsPath`.

**Cost.** None. More than about 10,000 removals do not fit in that write, and [come back in another way](many-removals-of-a-task-cannot-be-restored-by-path.md).
