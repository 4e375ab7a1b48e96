# A killed writer's part was whole once it was moved

**Found by** an independent test of the fixes to tasks.

**How it showed.** Under `--publish-failed`, `make; rc=$?; mv build results; exit $rc` published a killed child's part as whole.

**Cause.** The file was sought at its old path, at the first look after the death.

**Fix.** Each look notes the inode and birth time of each open file, by which it is found under any name.

**Test.** `workspace.TestWhatAKilledWriterLeavesNeverPassesForWhole`.

**Cost.** One `statx` for each open output at each look. In a user's task, `mv` copies a directory that was there before the task, and a part in that copy is still not known.
