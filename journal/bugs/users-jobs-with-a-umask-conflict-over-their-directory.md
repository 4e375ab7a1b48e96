# A user's jobs conflicted over a directory that each had made

**Found by** an independent test of the fixes to tasks.

**How it showed.** Two jobs ran `umask 027; mkdir -p results`. One had read another group's input, and the second to end exited 5.

**Cause.** Commit 04a88e4a tried to shut [a renamed and edited copy](users-changed-copy-by-tar-gets-the-primary-group.md). It narrowed every new entry that had the readers of another group's, unless the task's first umask gave those.

**Fix.** That is undone. To spare only directories was built too: it ended the conflict, but the jobs' plain outputs were still private.

**Test.** [One rule](../no-origins.md) has since replaced this fix. Its test is `workspace.TestTheGroupOfANewEntry`.

**Cost.** That copy has the user's own group again.
