# A save that had no answer was not sent again while its file stayed open

**How it showed.** In the outside check, an `fsync` gave `ETIMEDOUT` in an outage. The program kept the file open and wrote no more, and a minute after the outage the tree still lacked the bytes. That broke P41 and P42.

**Cause.** The timer did nothing for a file whose save had failed, and the keeper leaves alone what is still open.

**Fix.** The timer sends it again, unless it was refused or failed under a lock.

**Test.** `mount.TestTheTimerSendsAFailedSaveAgainOnlyIfItHadNoAnswer`.
