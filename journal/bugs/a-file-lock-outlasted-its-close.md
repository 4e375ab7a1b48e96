# A lock on a local file outlasted its close

**How it showed.** On a loaded machine, `TestRecoverStopsAClusterThatStillRuns` once could not restart a server: its data was "in use by another process".

**Cause.** A `flock` belongs to all copies of a descriptor, and a child has a copy of each until it runs its own program. Another test was starting one.
An SDK program that starts children could likewise be refused the `Resave` of a file that it had just kept.

**Fix.** The register's disk and kept files are unlocked before they are closed (`base/filelock`).

**Test.** `filelock.TestALockEndsAtItsCloseThoughAChildHasACopy` stages the copy. The failure itself was seen once, and the child is inferred.

**Cost.** None.
