# A failed task on a full spool published a part

**Found by** an independent test of the fixes to tasks.

**How it showed.** One step missed `ENOSPC`, and a later one failed. `--publish-failed` gave the cut file as whole.

**Cause.** A full spool was heeded only if the command had succeeded.

**Fix.** It is heeded always.

**Test.** `workspace.TestAFullSpoolFailsATaskWhoseCommandHasMissedThat`.

**Cost.** None.
