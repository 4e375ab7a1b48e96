# The unanswered release of a lost lock dropped the fence

**How it showed.** A holder was cut off, lost its lock, and released it before it was back in touch. The release returned 0, and what it had written
to another file then landed on the next holder's work.

**Cause.** The mount took a release with no answer for a success, and the SDK stopped fencing the client's writes, since it held no lock any more.

**Fix.** The mount keeps a `client.Fence` over the release. With no answer, the release fails with `ETIMEDOUT`, and the fence stays until a server
tells whether the lease has lasted. If it has not, all unsaved writes are set aside first.

**Test.** `mount.TestAnUnansweredReleaseOfALostLockSavesNothingLater`.

**Cost.** Such a release, or the close that makes it, now reports an error.

**Rejected.** Setting all unsaved writes aside at once would fail every job on the machine after an outage of the store, in which no lock is lost.
