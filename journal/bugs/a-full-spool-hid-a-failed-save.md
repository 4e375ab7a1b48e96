# A full spool hid a failed save, and stalled a take-over

**Found by** an independent test of the clients.

**How it showed.** A close was refused while the spool was full, so the only copy of its bytes was in the mount's memory. `status` said that all was well. A take-over then paused every program for 30 s, and failed with words about a lock.

**Cause.** The mount reported only the records on its disk. A take-over did not look for such files before its pause.

**Fix.** They are reported first, with the advice not to stop the machine. A take-over is refused at once while there are any.

**Test.** `TestASaveThatTheSpoolHasRefusedIsShownAndRefusesATakeOverAtOnce`.
