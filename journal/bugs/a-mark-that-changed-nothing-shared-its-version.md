# The version of a mark that changed nothing could show another file

**How it showed.** A writer with no claim took a dead writer's place, or a mark was set again. Another client moved the file away and put its own there, in the same commit.
The version of the mark then showed the other file. A guard with that version, or a resave, would take it for the writer's own, and could finish it for a writer who had died.

**Cause.** As in [the case of a new claim](a-resumed-mark-shared-its-version.md): a mark that left the count of writers as it was set no stamp, so the other write did not wait.

**Fix.** Every mark stamps its file, unless that has been done in this commit.

**Test.** `commit.TestTheVersionOfAMarkThatChangesNothingShowsItsFile`.

**Cost.** A mark that is repeated, with no other change of its file, is one more update in the log.
