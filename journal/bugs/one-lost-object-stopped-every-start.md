# One lost object stopped every start

**How it showed.** A commit of the tail was damaged or lost, or a pack of the catalog was lost, and all servers stopped. None could start.
`recover --accept-loss` went on from before that object, and so lost the acknowledged writes after it.

**Cause.** Each was one object, and neither can be [skipped](a-damaged-block-that-the-tail-changes-stops-a-start.md). Nothing else says what a commit changed, and the catalog has the tokens and says where blocks are.

**Fix.** Each has a spare under a second key. [spares.md](../spares.md) has the design, and the other options.

**Tests.** `TestADamagedCommitDoesNotStopAStart`, `TestAMissingPackOfTheCatalogDoesNotStopAStart` and `TestACommitIsPublishedOnlyWithItsSpare` in `engine/commit`,
`spare_test.go` in `maintenance/recovery` and in `maintenance/backup`, and `TestALostCopyOfACommitIsRepairedWithoutABackup` in `cli`.
Some harsh schedules end with a start of all servers without the first copy of any of these objects. Tests that stage such a loss now lose both copies.

**Cost.** About 1.8 times the PUTs, 9 ms more for a write, and up to a third less through a thin link.

**Still open.** On a thin link a large commit gets no spare, since `TestAThinLinkOnlySlowsWrites` cannot pass with one. Having the store copy it was tried, and was too slow.
The marked test is `TestALostCommitOnAThinLinkDoesNotStopAStart`.
