# A take-over froze its mount for 30 s, and a wait for a lock failed with EHOSTDOWN

**How it showed.** In the outside check, one take-over in 13 was refused after 30 s while programs waited for contended locks. The mount logged a failed request just as the pause began.

**Causes.** A take-over interrupts each wait for a lock. If the lock had just been granted, it is released again in the background.

1. That release stayed on its owner's record until the next request heard how it had ended. The snapshot waited for the record to go, and the pause held that request back.
2. A release saves the file first, and the snapshot held every file's mutex while it waited.
3. A wait has two contexts, which one signal ends in either order. If the first ended the call before the second had noticed, the program got `EHOSTDOWN` and not `EINTR`.

**Fix.** A release that succeeds leaves no record. The snapshot waits for releases before it locks the files, and carries a failure over. An interrupted wait always gives `EINTR`.

**Test.** `mount.TestAMountIsTakenOverWhileALockIsBeingGranted`.
