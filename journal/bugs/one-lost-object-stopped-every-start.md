# One lost object stopped every start

**How it showed.** A commit of the tail was damaged or lost, or a pack of the catalog was lost, and all servers stopped. None could start.
`recover --accept-loss` went on from before that object, and so lost the acknowledged writes after it.

**Cause.** Each was one object, and neither can be [skipped](a-damaged-block-that-the-tail-changes-stops-a-start.md). Nothing else says what a commit changed, and the catalog has the tokens and says where blocks are.

**Fix.** Each has a spare under a second key. [spares.md](../spares.md) has the design, and the other options.

**Tests.** `TestADamagedCommitDoesNotStopAStart`, `TestAMissingPackOfTheCatalogDoesNotStopAStart` and `TestNoCommitIsPublishedWithoutACopy` in `engine/commit`,
`spare_test.go` in `maintenance/recovery` and in `maintenance/backup`, and `TestALostCopyOfACommitIsRepairedWithoutABackup` in `cli`.
Some harsh schedules end with a start of all servers without the first copy of any of these objects. Tests that stage such a loss now lose both copies.

**Cost.** About 1.8 times the PUTs, 9 ms more for a write, and up to a third less through a thin link.

**Left open at first.** On a thin link a large commit got no spare, since `TestAThinLinkOnlySlowsWrites` cannot pass with one. Having the store copy it was tried, and was too slow.
Storing the spare afterwards was tried too: as a bulk PUT, once the link is idle and unless a checkpoint has passed the commit. Both marked tests still failed, since a commit is answered before it has that spare.
Nor did it shorten the time with one copy, because the checkpoint needs the same link and starts within 4 s. In simulation, after a burst at 100 Mbit/s, that time was 13 s without late spares and 13 to 14 s with them.
They put the checkpoint off from 13 s to 20 s. At 10 Mbit/s the time was 4 to 14 s without them, and 5 to 11 s with them. So they were not kept.
Now [every commit gets both copies](../two-copies.md), and a thin link is slower for it. The test is `TestEveryCommitEndsWithTwoCopies`.
