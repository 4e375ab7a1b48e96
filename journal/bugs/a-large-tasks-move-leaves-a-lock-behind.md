# A large task's move left a lock behind

**Found by** an independent test of the fixes to tasks.

**How it showed.** A large task renamed the directory of a locked file. A second mount then got that lock too.

**Cause.** The move was made in the draft, where no lock follows it.

**Fix.** The swap is refused if a locked file has not kept its path and id.

**Test.** `workspace.TestALargeTaskDoesNotPartAFileFromItsLock`.

**Cost.** It is refused too if the task has rewritten or removed such a file, which the committer cannot tell from a move.
