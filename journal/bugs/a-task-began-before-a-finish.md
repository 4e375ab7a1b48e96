# A task that began just after a close had a false conflict

**How it showed.** A file was written and closed on a mount, and a task then moved it. If the store was slow, the task exited 5: "has been changed".

**Cause.** The task took its version without having the writers in its directory asked, so the file's finish came after it. That broke P38.

**Fix.** It takes the version from an ordinary `Stat`.

**Test.** `workspace.TestATaskBeginsAfterTheFinishOfAFileThatWasJustClosed`.
