# A dropped save left a live writer

**Found by** an independent test of mounts under faults.

**How it showed.** After `resave --drop`, a file that nobody had open was being written, and `finish` could not mend it.

**Cause.** A closed file's writer stays live while its kept save is to be sent again. Nothing ended that if the save was then refused or dropped.

**Fix.** The mount remembers such writers, and after each round of resends abandons those whose saves no longer wait for one. It uses a number below the kept save's, since a record that has gone may only have been moved. So a writer whose save in doubt was applied, and is then dropped by hand, still stays live until the mount's lease ends.

**Test.** `TestAClosedFileWhoseKeptSaveIsRefusedHasNoLiveWriter`.

**Cost.** A read for each such file.
