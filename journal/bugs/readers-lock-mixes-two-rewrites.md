# A reader's lock mixed two rewrites

**Found by** an independent review of open files.

**How it showed.** A job wrote a file, another mount rewrote it, and a third program on the first mount read it under `flock -s`. The job's next write went into the other's output, which was then in neither the tree nor the trash.

**Cause.** A lock moved every open file with that id on to the newest bytes, also one of an earlier birth that the locker did not share.

**Fix.** Each handle has a role (`mount/role.go`). A lock leaves a replaced file behind if another handle writes that with no lock. And only a lock through the handle that emptied a file ends its output, so the same reader does no harm before the job's first byte either.

**Cost.** A reader that opened the file before the rewrite shares the job's inode. Its lock now fails with `ESTALE`, and it must open the file again.

**Test.** `mount.TestWritersShareAFileUntilOneChangesAnothersBytes`, the stories "a reader's lock ...".
