# A closed output was in the trash only as unfinished

**Found by** an independent test of open files.

**How it showed.** Another mount emptied a job's file with `ftruncate`, the job closed it, and the other then wrote it.

**Cause.** The finish found an empty file, as after copytruncate, and made no item.

**Fix.** It makes one if whoever emptied the file still has it open.

**Cost.** None.

**Test.** `mount.TestWritersShareAFileUntilOneChangesAnothersBytes`, "a close between the ftruncate and the rewrite".
