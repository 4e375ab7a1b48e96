# A quota kept a damaged directory from being mended, and a restore cleared one

**Found by** an independent test of 2802e2b1, of the operator's tools.

**How it showed.** Two ways, both new in format 8.

- Both copies of the block of `/projects` were lost, and `/projects/liver` had a quota. `discard /projects` hung, and `restore` exited 8.
- `/projects/liver` was removed, and a job's `mkdir -p` made it again. A restore of `/projects` brought it back with no quota.

**Cause.** Table `Q` only listed paths, so a restore asked the tree that it was replacing for each quota. That tree could be unreadable, and a directory that was made again looked like one whose quota had been cleared.

**Fix.** The row has the last quota and its version. A restore keeps the quota that it brings unless the row is newer, and looks into the present tree only for a directory that would be over its quota. A discard looks at no quota, since it brings those of the present. The format stays 8: earlier servers ignore the row's fields, and an empty row is treated as before.

Letting a rehearsal report a block as unreadable was the other option. A store that is only slow would then have dropped a quota in silence.

**Left.** A quota that 2802e2b1 set has an empty row until it is set again. Above such a one, a damaged directory must be discarded before it is restored.

**Test.** `internal/cli/testdata/quota.txt`, and `TestAQuotaBeneathADamagedDirectoryDoesNotStopItsRestore`.
