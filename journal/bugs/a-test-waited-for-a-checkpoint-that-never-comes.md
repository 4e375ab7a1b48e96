# A test waited for a checkpoint that never comes

**How it showed.** Under the race detector on a busy machine, `TestAFileOfTinyExtentsCannotTakeItsReadersMemory` hung until its timeout, three times in three.

**Cause.** It waited until the newest version was checkpointed. On a slow machine that version can be a commit that only announces a checkpoint, and no checkpoint follows such a commit.

**Fix.** It waits for the version of its own last write. So does `TestOneWritersDeepDirectoryDoesNotStopAllBackups`, which had the same wait. No assertion changed.
