# A dead mount held up every move for as long as failovers went on

**Found by** the simulation, with two rival committers.

**How it showed.** With a failover every 3 s, the move of a directory still waited for a mount that had been dead for 30 s.

**Cause.** A new committer does not know what a listed mount holds, so it waits a whole term for it. Each one started that wait afresh.

**Fix.** Four times a second, a committer notes how long it has waited in the rows of up to 64 mounts that it has not heard. The next goes on from there.
The note takes the place of the row's client. So a committer of the last release cannot renew such a lease either, and only waits its whole term.

**Test.** `leases.TestADeadMountLosesItsReadLeaseThroughRepeatedFailovers`, and `-DTWICE` in `model/leases.pml`.

**Cost.** A mount that has been noted gets no term beyond the noted one until its row has been set again. We first held its poll for that long, which [was a bug](a-late-mount-waited-for-two-commits.md). The row has two more optional fields. An epoch that commits nothing after its first 250 ms still does not count.
