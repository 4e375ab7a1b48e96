# A removed output was not saved by the timer

**Found by** an independent test of 2802e2b1, of the mount.

**How it showed.** A job's output was removed, and its mount was killed 25 s later. The trash had 3 of 25 lines. A displaced output fared the same, and a restored one did not grow until its close.

**Cause.** The timer passed over a file with no name, to spare the trash.

**Mend.** It saves such a file like any other. A scratch file is still left alone.

**Cost.** The trash gets an item every 2 to 10 s while such a file is being written. The items share their chunks.

**Test.** `mount.TestTheTimerSavesAFileThatHasLostItsName`.
