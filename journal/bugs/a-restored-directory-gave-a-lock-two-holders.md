# After a directory was restored, a lock in it had two holders

**How it showed.** A random test compared where the committer had a lock with where an earlier descriptor found its file. After a restore of a
directory above the file, the descriptor was granted an exclusive lock that another client held, and read the old bytes under it.

**Cause.** The committer keeps the lock of each file that both directories have. The mount took the file for removed, and locked it on that mount alone.

**Fix.** The mount follows a file through a copy over a directory above it, if that version has a file at its path (`mount/heirs.go`). Such a file has
its old stamps, so it counts as changed by the restore. A descriptor with writes that were not saved before the restore gets `ESTALE` for its lock,
since those go to the trash.

**Test.** `mount.TestALockFollowsItsFileThroughTheRestoreOfADirectory` and `TestAnEarlyDescriptorAgreesWithTheCommitterOnWhereItsFileIs`.

**Cost.** The first lock after such a restore reads the history, and makes one more read.
