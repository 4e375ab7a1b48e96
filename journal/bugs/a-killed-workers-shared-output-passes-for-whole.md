# A killed worker's shared output passed for whole

**Found by** an independent test of the fixes to tasks.

**How it showed.** Under `--publish-failed`, one of two workers that wrote to one file was killed within a record. The file was published as whole.

**Cause.** Any later write was taken for a retry's.

**Fix.** If another process that had the file open outlives the kill, the file stays unfinished whatever is written to it.

**Test.** `workspace.TestWhatAKilledWriterLeavesNeverPassesForWhole`.

**Cost.** A failed task's log that a killed child had inherited is unfinished too. An append by a process that opens the file only after the kill is still taken for a retry's.
