# A restore opened a private subdirectory of a run that was made again

**Found by** an independent test of the fixes to restores.

**How it showed.** A run was removed file by file and cloned anew from a template, or was rolled back. Files of its subdirectory of mode 0700 came back into one of 0755.

**Cause.** Only a directory that was attached after the removal was compared with its forerunner. But a clone, a move or a restore stamps only its top.

**Fix.** All beneath such a one are compared too, also one of the same birth that a rollback has given an earlier change time. One whose forerunner is in neither trash nor history is not:
it has most likely come back with the run itself.

**Test.** `clustertest.TestNothingPrivateOrUnfinishedComesOutOfADirectoryThatWasRolledBack`.

**A try that failed.** The first fix compared all of the same birth. An independent test then had a restore refused in a run that had been handed over by `chown`: `TestARestoreFillsADirectoryThatItsOwnerHasOpened`.

To pass an unknown forerunner [was a leak too](restore-opens-a-private-subdirectory-after-a-day.md).
