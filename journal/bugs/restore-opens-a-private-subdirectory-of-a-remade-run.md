# A restore opened a private subdirectory of a run that was made again

**Found by** an independent test of the fixes to restores.

**How it showed.** A run was removed file by file and cloned anew from a template, or was rolled back. Files of its subdirectory of mode 0700 came back into one of 0755.

**Cause.** Only a directory that was attached after the removal was compared with its forerunner. But a clone, a move or a restore stamps only its top.

**Fix.** All beneath such a one are compared too, also if they have the same birth, since a rollback brings an old mode. One whose forerunner is in neither trash nor history is not:
it has most likely come back with the run itself.

**Test.** `clustertest.TestNothingPrivateOrUnfinishedComesOutOfADirectoryThatWasRolledBack`.
