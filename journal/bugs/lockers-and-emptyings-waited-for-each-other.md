# Lockers and emptyings on two mounts waited for each other

**Found by** an independent test of 2802e2b1, of the mount.

**How it showed.** 72 jobs on four mounts ran `( flock 9 ) 9>lock`, or took locks beside others that rewrote status files. Within seconds every lock stood still for 10 s.

**Cause.** A save that emptied a file was set aside while the file's other writers were asked. A mount answered only after the releases of its locks, and a release waits for that mount's own writes, among them such a save.
All questions for one mount were joined, so every lock there stalled. A clone, a name, or a removal that is refused as in use is set aside in the same way, and could close the same circle.

**Mend.** Waits now have an order. A question about a lock waits for its release, that for writes, a write for questions about writers, and those only for finishes. The two kinds of question are never joined.
A finish waits for its mount's saves, so no save of a mount is set aside. The mount asks by a read before it empties a file, with no mutex held, as its opens already did. So [a writer that has closed](an-emptying-displaced-a-writer-that-had-closed.md) is still not displaced.

**Cost.** A truncation to 0 on a mount makes one more lookup.

**Tests.** `mount.TestAQuestionAboutWritersDoesNotWaitForTheReleaseOfALock`, `leases.TestAQuestionAboutWritersIsNotJoinedToOneAboutLocks` and `leases.TestOnlyAWritersEmptyingHasTheOtherWritersAsked`.

**Under load.** 72 jobs on four mounts took locks in six ways for 150 s, beside rewrites, links, and 345 clones and names, on five busy cores. No lock that had a waiter went over 0.9 s without a grant, and 3,691 increments under locks all counted.
