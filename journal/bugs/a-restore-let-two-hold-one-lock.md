# After the restore of a directory, two programs could hold one lock

**How it showed.** By comparing the documents with P35. A job on each of two mounts has a lock file open, and one holds the lock. Their directory is restored. The other's `flock` then succeeds.

**Cause.** A restored file has a new id, and the committer passes the old file's locks on to it by path. But a mount asks for a lock by id. It was told that the file was gone,
and granted the lock on that mount alone, as it does for a removed file.

**Fix.** The mount asks a server for the file that has inherited the locks (`Ref.as_locks`). The server replays the history from the descriptor's last sight of the file:
the copy of a directory over its own passes the file on, and anything else that ends it does not. Taking whatever is at the old path would be simpler, but would lock a stranger after a removal.

The descriptor still has the old bytes. Its inode number cannot change, and no two files may share one.
So a lock that it was granted vouched for bytes that the tree no longer had. Such a lock now fails with `ESTALE`, unless the restored file has the same birth, generation, size and time, or both are empty, as lock files are.
To move the descriptor on to the restored file was rejected: its later writes would patch a file that its program never opened.

**A neighbour that cannot be mended.** Every `close` of a removed file gives `ESTALE`, where P40 speaks only of the last. `close(dup(fd))` and `close(fd)` send the same FLUSH, with the same handle, process and lock owner,
and `dup` sends nothing. Only the RELEASE tells them apart, and Linux sends that after the FLUSH has been answered. So either both fail or neither does, and a job must hear that its output is in the trash.

**Tests.** `mount.TestALockOutlastsTheRestoreOfADirectoryAndADescriptorStaysWithTheOldFile`, `TestAnEarlyDescriptorAgreesWithTheCommitterOnWhereItsFileIs`, and `TestEveryCloseTellsOfARemoval`.
