# A follower kept no hourly or daily backups of a damaged tree

**Found by** an independent test of the operator's tools. That was by reading.

**How it showed.** While one file was damaged, only the newest two backups stayed, so no earlier state of all the rest could be restored.

**Cause.** Only sound backups counted for an hour or a day.

**Fix.** The first of each period stays too, sound or not.

**Test.** `TestAFollowerKeepsHourlyBackupsOfADamagedTree`.
