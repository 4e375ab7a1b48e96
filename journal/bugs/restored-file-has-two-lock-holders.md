# A lock's holder followed a restore without its lock

**Found by** an independent attempt to break the homes.

**How it showed.** A database was removed and restored during a transaction, which then overwrote another mount's. A lock that was taken after the restore showed the old bytes, so a counter went back (lock-after-a-restore-shows-stale-bytes).

**Cause.** Saves followed the restored file, but a removal ends its locks.

**Fix.** Of a file that has been locked, only the finish follows. While the mount holds any other lock, so does what adds to the end.
At first a locker's appends followed too. A second test then gave out one serial number twice (an-appenders-lock-after-a-restore-excludes-nobody), and took other writes along (a-lock-holder-follows-a-restore-by-one-append).

**Cost.** Other edits stayed in the trash, until [locks were made to follow](a-lock-kept-a-job-from-its-restored-file.md).

**Test.** `mount.TestWritersShareAFileUntilOneChangesAnothersBytes`.
