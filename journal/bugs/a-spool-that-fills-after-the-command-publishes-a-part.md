# A spool that filled after the command let a part be published

**Found by** an independent test of the fixes to tasks.

**How it showed.** A background job missed `ENOSPC`, and then removed its scratch file. The task exited 0.

**Cause.** The looks at the spool's room ended with the command.

**Fix.** They go on until the last orphan has ended.

**Test.** `workspace.TestAFullSpoolFailsATaskWhoseCommandHasMissedThat`.

**Cost.** None.
