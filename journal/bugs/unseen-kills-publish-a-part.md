# Three kinds of kill let a part pass for whole

**Found by** independent tests of the fixes to tasks.

**How it showed.** A writer was killed just as its parent ended; or by SIGTERM from outside within 3 seconds of the command's end; or under `--publish-failed`, behind the exit code 2 of `make`. Its part was published as whole.

**Cause.** The supervisor noted that a process wrote, but not what. It is not told who has sent a signal, nor of a process that another has waited for.

**Fix.** It notes each writer's files, and those of one that dies with its parent are unfinished. It traces the orphans that handle SIGTERM, and fails the task if one gets that from outside.
It holds a pidfd of each writer, which since Linux 6.15 tells how that has ended. If the command fails, killed writers' files are unfinished.

**What lost.** The first try knew those files by their paths, so that the whole output of a retry was unfinished. They are now known by inode, size and mtime. It also [excused too much](../stopped-helpers.md).

**Test.** [One rule](../stopped-helpers.md) has since replaced this fix. Its tests are `workspace.TestOrphansAreWaitedForAndJudged`, `TestWhatAKilledWriterLeavesNeverPassesForWhole` and `TestAScriptThatStopsDaemons`.

**Cost.** The log of a helper that meets SIGKILL as the command ends needs `coppice finish`. A writer that lives for less than a look, usually 0.1 seconds and less at the start, was [still missed](a-writer-that-is-killed-at-once-passes-for-whole.md), and so was [a SIGTERM to a helper's child or second thread](an-orphans-sigterm-from-outside-goes-unseen.md).
