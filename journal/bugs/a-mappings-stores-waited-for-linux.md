# A mapping's stores were not saved by the timer

**Found by** an independent test of 2802e2b1, of the mount.

**How it showed.** Stores through a shared mapping had not been saved after 20 s, though an open file is saved every 2 to 10 s.

**Cause.** The mount hears of them only by a write-back, for which Linux waits half a minute.

**Mend.** While a file may have changed pages, a helper process syncs the mount every 5 s. To have the pages dropped, as a lock does, would make every large mapping be read again.

**Cost.** A page that keeps changing is uploaded every 5 to 10 s. A mount that has been detached from its directory still waits for Linux.

**Test.** `mount.TestTheTimerSavesWhatAMappingHasChanged`.
