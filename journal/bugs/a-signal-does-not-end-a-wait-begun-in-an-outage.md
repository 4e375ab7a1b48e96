# A signal does not end a wait for a lock that began in an outage

**How it showed.** In the scenario `signals` of the outside check, a program asked for a `flock` or an `fcntl` lock while there was no quorum, and got a signal 2 s later.
The call gave `EINTR` only when the servers were back, 8 s after the signal. Waits that had begun before the outage ended at once. [The manual](../../docs/guide/rules.md#locks) promises that a signal ends a wait.

**Cause.** Before it asks for the lock, `lock` finds out which of the mount's other open files are the same file (`withWriters`, `sameFile`, `filePaths`).
That asks the servers under the mount's own context, and not the one that the signal cancels. With no other file open for writing nothing is asked, and the signal works.
By reading, the same holds for `aliasOf`, when the process has `fcntl` locks on other files, and for `locateFile` in `acquire`.

The wait is bounded by `--timeout`, and then fails with `EHOSTDOWN`. With the long timeout that lets jobs wait through an outage, `flock -w` and Ctrl-C wait as long. Nothing is lost, and no lock is left behind.

**Fix.** All that comes before the grant ends with the signal. That includes the save of the file that is to be locked, as in `exec 9>lock; flock -w 5 9`.
A save or a search that has begun cannot be called back, so it goes on with nobody waiting for it. One that has not begun is left out.

A `flock` that changes its mode first releases the old lock, which cannot be called back either. That release now goes on by itself, and the owner keeps it.
The owner's next request, or its last close, waits for it. So it cannot take away a lock that the program asks for afterwards, and that request hears if the save failed or the lock had been lost.
As on Linux, the program has no lock after the `EINTR`.

A signal still does not undo a grant. If an outage begins just after one, the look at the file that follows it lasts up to `--timeout`, as a read does.
The wait for the lock is over by then. `EINTR` would be untrue of an `fcntl` lock that has been changed, and success without the look would show old bytes.

**Test.** `TestASignalEndsAWaitThatBeganInAnOutageBesideAnOpenFile`, `TestASignalEndsAWaitThatBeganInAnOutageBesideAnotherLock`, `TestASignalEndsAWaitForALockOnAFileThatCannotBeSavedYet`,
`TestASignalEndsAChangeOfAFlocksModeInAnOutage`, `TestAReleaseThatASignalLeftRunningDoesNotTakeALaterLock` and `TestTheNextRequestHearsOfAFailedReleaseThatASignalLeftRunning`.
