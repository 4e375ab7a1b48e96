# A file that had been closed without an error was unfinished just after an outage

**How it showed.** In the outside check, a job ended with exit 0, and a pin that was taken afterwards had all its bytes, as an unfinished file.

**Causes.**
1. On a mount with `--timeout`, the finish had timed out and been kept. The mount was asked, and answered as if nothing were left to do.
2. The mount had been cut off, so its writer counted as dead and no server asked it. It had also lost a lock, so its finish was refused, and nobody was told.

**Fix.** A mount that is asked first makes its overdue finishes (`finishOverdue`). One try was not enough: the question can come while the outage lasts.
Nor was that enough: the mount gave its lease up with the file, so nobody asked it. It now keeps the lease until the finish is made (`oweFinish`).
A close makes a dead writer live again, and fails if that is refused (`reviveWriter`).

**What is left.** A server waits 10 s for an answer, also if nobody can commit meanwhile. A mount that has just come back cannot be asked until it has its leases again. The file is then called unfinished, and never whole too early.

**Test.** `mount.TestAMountThatIsAskedMakesTheFinishesThatHadTimedOut`, `TestACloseMakesADeadWriterLiveAgainSoThatItsMountIsAsked`, and the load `jobs`.
