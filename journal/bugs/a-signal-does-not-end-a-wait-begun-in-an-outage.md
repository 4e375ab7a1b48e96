# A signal does not end a wait for a lock that began in an outage

**Open.**

**How it showed.** In the scenario `signals` of the outside check, a program asked for a `flock` or an `fcntl` lock while there was no quorum, and got a signal 2 s later.
The call gave `EINTR` only when the servers were back, 8 s after the signal. Waits that had begun before the outage ended at once. [locks.md](../../docs/locks.md) promises that a signal ends a wait.

**Cause.** Before it asks for the lock, `lock` finds out which of the mount's other open files are the same file (`withWriters`, `sameFile`, `filePaths`).
That asks the servers under the mount's own context, and not the one that the signal cancels. With no other file open for writing nothing is asked, and the signal works.
By reading, the same holds for `aliasOf`, when the process has `fcntl` locks on other files, and for `locateFile` in `acquire`.

The wait is bounded by `--timeout`, and then fails with `EHOSTDOWN`. With the long timeout that lets jobs wait through an outage, `flock -w` and Ctrl-C wait as long. Nothing is lost, and no lock is left behind.

**Test.** `TestASignalEndsAWaitThatBeganInAnOutageBesideAnOpenFile`, which is marked as expected to fail. It passes without the unrelated file.
