# A file that was closed before a backup was unfinished in it

**Found by** an independent test of the operator's tools.

**How it showed.** After `job && coppice backup`, over a link of 150 ms, `backup get` left out the job's output.

**Cause.** `close` returns before the mount finishes the file. Names, pins and copies ask the mounts first, but a backup did not.

**Fix.** `HoldCollection` asks them before it gives a backup its root.

**Test.** `TestABackupWaitsForTheFinishOfAFileThatHasBeenClosed`.

**Cost.** One question to each mount with open files, for each backup.
