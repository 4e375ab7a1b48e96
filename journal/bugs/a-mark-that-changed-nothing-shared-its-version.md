# The version of a mark that changed nothing could show another file

**How it showed.** A writer with no claim took a dead writer's place, or a mark was set again. Another client moved the file away and put its own there, in the same commit.
The version of the mark then showed the other file. A guard with that version, or a resave, would take it for the writer's own, and could finish it for a writer who had died.

**Cause.** As in [the case of a new claim](a-resumed-mark-shared-its-version.md): a mark that left the count of writers as it was set no stamp, so the other write did not wait.

**Fix.** The committer notes the paths that a commit has marked. A write that would displace one of those waits for the next commit.

**Test.** `commit.TestTheVersionOfAMarkThatChangesNothingShowsItsFile` and `TestNoPlainWriteDisplacesAFileInTheVersionThatRepeatsItsMark`.

**What failed.** At first every mark stamped its file. But a mount repeats the mark of an open file that has no claim every 2 s, to get one. So a file that nobody wrote
kept changing, and others' guards on it and on its directories failed: `mount.TestAQuietOpenFileWithNoClaimDoesNotKeepChanging`, `commit.TestAMarkThatChangesNothingFailsNoGuard`.
Then every ancestor of a marked path was noted, which no meter counted, and which costs the square of the path's length. Now only the top 32 levels are: `commit.TestNotingADeepMarkCostsNoMoreThanAShallowOne`.

**Cost.** A set of paths for each commit. Below 32 levels, a write may wait a commit for a mark that it would not have disturbed.
