# A task failed for a stopped helper that had a log

**Found by** an independent test of the fixes to tasks.

**How it showed.** `server >server.log & trap 'kill $!' EXIT` failed the task if the server exited 143. So did `kill -9` of an orphan with a log.

**Cause.** [A stopped helper was excused](task-fails-for-a-helper-that-it-stopped.md) only if no file was open.

**Fix.** The helpers' standard output and error may be open. They alone are published as unfinished, with a warning.
The `kill -9` was [mended later](an-orphans-sigterm-from-outside-goes-unseen.md), for root. In a user's task the supervisor sees the same as when [the OOM killer ends a writer](orphan-killed-before-the-commands-end-is-published-whole.md), so the task fails and its work is kept.

**Test.** `workspace.TestOrphansAreWaitedForAndJudged`.

**Cost.** The log needs `coppice finish`, unless the script waits for its helper.
