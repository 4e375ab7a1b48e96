# Bugs

What went wrong, and the test that keeps it from coming back. Bugs that were found after 9ef8606 have a file each, in [bugs/](bugs).

## The core, read and tested by someone who had not written it

The model tests, the race scripts and the two racing committers found no wrong answer. What did turn up
was at the edges: one damaged block or one odd request could stop everybody.

| what happened | the fix | test |
|---|---|---|
| One flipped bit in the ledger's block stopped all writes for good at the next failover: no committer could load it. | Forget its outcomes. Retries from before that fold are told "unknown". | `commit.TestADamagedLedgerCostsOnlyItsOutcomes` |
| A fold that wanted to merge a small node into a damaged neighbour failed, and so did every fold after it. | Leave the two apart. | `tree.TestADamagedNodeStopsOnlyThoseWhoNeedIt` |
| A commit or ledger over 256 MiB was written compressed, and then refused by every reader. | Store it plain. | `block.TestWhateverIsWrittenCanBeRead` |
| Only a put's bytes counted towards the queue's and the batch's limits, so long paths and attributes got no push-back, and could make such a commit. | Count every operation, and what a restore brings in. | `commit.TestAFullQueuePushesBack` |
| 2,000 restores of a 64 KiB file in one small write grew to 128 MiB on the way to the committer, and broke the stream that all writes of that server share. | Refuse it. | `server.TestBadInputIsRefusedAndSparesItsNeighbours` |
| A stat of 10,000 entries with long attributes had an 82 MB answer, which ended the session for all its clients. | Refuse it. | the same |
| `mkdir -p` of a 64 KiB path makes 1 GiB of events, which no watcher could get past. | Bound the parents of one write. | the same |
| A forwarded write was not checked again, and one with an empty path crashed the committer. | Check it. | `server.TestAMalformedForwardedWriteIsRefused` |
| A change with an empty path, or one that removed `/`, decoded and then crashed its replay. | Refuse to decode it. | `namespace.FuzzChange` |
| Updating a file reset its directory's mtime, but only if the file was made in the same commit, so the answer depended on batching. | Only linking and unlinking do that. | `namespace.TestAnUpdateLeavesItsParentsTimeAlone` |

## Found by the simulation

Seeds are those of the commit before each fix; [simulation.md](simulation.md) says how far a seed repeats.

| what happened | the fix | test |
|---|---|---|
| A second committer that was superseded while idle never noticed, so its replica never rebased. Once that base was collected, every write failed before it could lose a swing, and the server was stuck for good (seed 1019). | A term ends as soon as a later epoch has committed. | `commit.TestAnIdleCommitterNoticesThatItWasOutrun` |
| Restoring an item that was still in the trash was refused as expired, for good, because the version in which the server had looked it up fell behind the horizon (seed 93). So was any restore whose ticket a clock jump had ended. | Those are "unavailable", and the retry prepares again. | `commit.TestRestoringTrashIsNotRefusedForTheAgeOfItsPreparation` |
| With a small cache, a fold's packs pushed the commit before them out of every server's memory, so each commit waited 10 s for the store (seeds 3499, 7258). | The newest eight packs stay, room or none. | `depot.TestAFoldDoesNotPushOutTheCommitBeforeIt` |
| One failed quorum read abandoned a whole collection, and left its ticket to block the next. On a slow cluster none ever finished (the same seeds). | A collection waits out a failover. | `gc.TestACollectionOutlastsAFailover` |
| Each new term started the wait for a fold afresh. While terms were shorter than that, nothing was ever folded, so nothing was collected and every restart replayed more (seed 423). | A term inherits the time that its tail has waited. | `commit.TestShortTermsFoldToo` |
| A read that began on books which were then rewritten and collected waited 20 s for their pack. Two of those kept a server from opening any old version (seed 423). | The depot asks the newest books, and says so at once. | `gc.TestAReaderOfCollectedBooksIsToldAtOnce` |
| The checker gave up on a history with three writes of unknown outcome that stayed open for 55 versions (seed 1944), and on one with seven, most of which never landed (seed 52580). | It first tries the versions stamped on what they would have made. | `history.TestDoubtsThatStayOpenForLongDoNotExhaustTheSearch` |
| A collector renewed its ticket by its own clock. Once the committer's had jumped ahead, the ticket always looked expired, and routine collections revoked every long one (seed 11888). | Renewals count from the committer's first date. | `gc.TestACollectorWithASlowClockKeepsItsTicket` |
| With `--rival`, a server that did lead began no term until it was sent a write, so the tail was never folded (seed 51790). | Only one that does not lead waits. | `commit.TestARivalThatLeadsFoldsWithoutBeingSentAnything` |

## Found by torture

| what happened | the fix | test |
|---|---|---|
| **A wrong answer.** Through a mount, every read that failed looked like the end of the file, so a file of 65,537 bytes read as empty, with no error (seed 105, `--store calm`, after a minute without servers). The FUSE library drops an error that comes with a result. | A failed read has no result (597349f). | `mount.TestAReadThatFailsIsNotTheEndOfTheFile` |
| With a fault every 2 s, three of four runs finished one or two collections in 150 s. Dead packs waited behind compaction, which waits for the store to show its copies, and that is where a collection was cut short. | The dead go first (30e4951). | `gc.TestTheDeadDoNotWaitForCompaction` |
| A collector that had abandoned a collection took its own ticket for another's, and waited 15 s for it to expire. | It knows its last ticket (30e4951). | `gc.TestCollectorDoesNotWaitForItsOwnAbandonedTicket` |
| A server whose disk was both empty and full exited at its start, and so never rejoined (seed 81, `--store calm --faults empty-disk,full-disk`). | It starts, and steps aside until it can write (ede3228). | `register.TestAnEmptyDiskLoadsEvenIfItIsFull` |
| Two local clusters that started together chose the same port, and one took the other's server for its own. | A cluster holds its ports' numbers while it runs (86fcb2f). | `ports.TestTwoClustersNeverChooseTheSamePort` |

## Found by running every test together

| what happened | the fix | test |
|---|---|---|
| A fold could be announced before the commits in it were stored. If the register was then lost, `recover` built on that fold, and left a hole in the history. No acknowledged write was affected. It showed once terms began to inherit the wait for a fold. | A fold is announced only when its commit is published. | `recovery.TestCommitsBeyondAGapAreLeftOut` |

## Found by the long runs

100,000 schedules and 28 runs of torture at 796ff5e, and again after each round of fixes. None lost a write; the first two called sound data corrupt.

| what happened | the fix | test |
|---|---|---|
| A read outwaited a 404, got one copy with a flipped bit just as its time ran out, and reported the object as corrupt (torture, seed 4). | That is "unavailable". Only repeated damage is corruption. | `client.TestOneDamagedCopyAtTheDeadlineIsNotCorruption` |
| A collector that slept before its horizon, and had none to commit, traced its old fold with its successor's books, and reported a block that was rightly gone as corrupt. It could commit nothing (schedules 246214 and 292271). | It sees that the horizon has moved, and stops. | `gc.TestASleeperDoesNotTraceAFoldThatTheHorizonHasPassed` |
| The first guess at that was wrong, but found another bug: a starting server fetched its fold's packs whole, and kept them unchecked. | Only packs from their writer are kept. The tail is read as a scan. | `replica.TestAStartingServerKeepsNoUncheckedPack` |
| A listing that was both slow and in a brownout held up the collector long after the store had recovered (schedule 214820). | A listing, delete or head that stalls is sent again. | `objstore.TestAStalledListingOrDeleteIsSentAgain` |
| A server of a local cluster could not restart, since an outgoing connection had its port: that machine gave those out from 16384 (torture, seed 24). | Ports are chosen below that. | seed 24, on such a machine |
| A follower waited a whole minute to adopt a fold, though newer ones had come, and could not collect meanwhile (schedule 268372). What it waited for was not found; the horizon had passed that fold. | A rebase ends when the horizon passes its fold. | `replica.TestARebaseEndsWhenTheHorizonPassesItsFold` |
| `fsck` held a mutex while its client was slow to read. That only delays a real server, but it stops a simulated clock (one of schedules 287451 to 287475). | It takes turns by a channel. | `fsck.TestASlowReaderOfReportsStopsNothingElse` |
| Two collectors kept revoking each other's tickets, with a cache of 2 KiB and the books slow to read (schedule 224779, at fb5d5ce). Renewals were dated from after a slow read, so a live ticket could look expired. That is the likely cause, but the schedule did not repeat. | They are dated from the commit. | `gc.TestSlowBooksDoNotShortenATicket` |
| Porcupine ran out of steps, on a history in which a failover left eight writes in doubt at once (schedule 210431, at 208332b). | It first checks the order that the replay found. See [torture.md](torture.md). | `history.TestManyDoubtsAtOnceDoNotExhaustPorcupine` |

The tests for 268372 and 224779 fail without their fixes. They stage the likely cause, which does not prove that it was those schedules'.

## Noticed, and fixed later

| what happened | the fix | test |
|---|---|---|
| After a committer's clock had jumped ahead and come back, the chain's time stood still, and nothing expired until the clocks caught up. | It runs on at half speed, so things expire at most twice as late, and it meets the time of day again (6777f88). At full speed every mtime would be wrong for ever. | `gc.TestThingsExpireAfterAClockHasJumpedAheadAndBack`, `gc.TestTheChainComesBackToTheTimeOfDay` |
| `member remove` left two members, or one, without a word. | The register refuses that without `--force` (a9c70ec). | `register.TestOnlyForceLeavesFewerThanThree`, `cli/testdata/members.txt` |
| With the ledger's pack deleted, every takeover failed with "the store does not take commits". Only a stranger can delete it: the collector takes no books from the horizon on. | It still waits, since a 404 proves nothing and the pack holds books too. But the log names the object, and writes resume once that is put back (667cbdc). | `commit.TestAMissingLedgerIsNamedAndAwaited` |
| `bench` gave negative figures for a store that had been restarted. | It gives none (597d45e). | `bench.TestARestartedStoreGivesNoFigures` |
| A server that had given up its leader still forwarded writes to it for a moment, so they ended as "unknown". It showed on two overloaded cores, with the register's real timeouts. | It refuses them as soon as it knows no leader. | `peer.TestNothingIsForwardedOnceTheLeaderIsGivenUp` |

## Tests that failed by chance, or could have

| what happened | the fix |
|---|---|
| The S3 endpoint found a free port, closed it, and had its library bind it again. CI lost that race once. | It serves on the listener that it opened (26e5277). |
| The S3 endpoint stopped with an error if a client had opened a connection and never used it, as Go's does now and then. | To run out of patience at a shutdown is no error (`s3api.TestAConnectionThatIsNeverUsedDoesNotFailTheShutdown`). |
| Tests restarted servers on ports that the kernel had chosen, and could give to anyone meanwhile. A local cluster probed a port by listening on it, even another's. | `internal/lab/ports` (dc74a4d). |
| A script expected "unavailable" of a write that ran out of time. A stall of 20 ms in its last attempt makes that "unknown". | It asks that of a read, and of a write with no server. |
| On four cores shared by 14 packages under `-race`, a stall of 360 ms deposed the leader of a test's cluster, and a test that does not retry failed three times of three. | `servertest` waits 2 s, and that test runs alone in its process. Tests of failover keep the real timeouts. |
| Under the same load `bench` missed its first or last sample of the servers, and reported no swings. | It waits 10 s for those two. |
| The race detector crashed in a bubble, and CI ran the package again. Go 1.26 fires a bubble's timers in one context of the detector, from any thread. Sixteen goroutines that only read due timers crashed it in 4 of 100 runs on 8 threads, and in none of 100 on one. | Packages with bubbles get one thread under `-race`. Nothing is run again. |
| `FuzzKeys` failed once, and saved no input. Its output was not kept. But Go 1.26 can take the end of `-fuzztime` for a failure, "context deadline exceeded", and saves no input then: an empty target did so in 1 of 150 runs. | None. `go test` without `-fuzz` never runs that code. |

## Found by attacking a cluster

Each took one request. Memory is a server's peak resident size under `coppice dev --tls`, from about 50 MB, at f67b414 and then with the fixes.

| what happened | the fix | test |
|---|---|---|
| The S3 endpoint's HTTP library spooled a `multipart/form-data` body of any size to disk, before any check. A stranger could fill the disk. | It leaves forms unparsed (80035da). | `s3api.TestAStrangersFormIsRefusedUnread` |
| A frame of 62 MiB of empty operations took 3.2 GB to decode. | Large messages have their elements counted first: 0.18 GB (684abf5). | `access.TestAFrameOfEmptyElementsIsNotDecoded` |
| A revoked token could do the same, since only its secret was checked before its message was read: 3.8 GB. | The check on the headers includes expiry and revocation, as far as memory knows them. | `access.TestAnEndedTokenIsRefusedBeforeItSends` |
| Three stats of 10,000 paths, each a file with 1,300 attributes, took 4.4 GB before they were refused as too large. | An answer is measured as it grows, and a stat takes a session's slots by its paths: 0.17 GB. | `access.TestAStatIsBoundedByTheMemoryOfItsAnswer` |
| A diff of two like directories, each cloned into itself 45 times, sent nothing and waited for nothing. So it kept a core for good, after its caller had gone and its token was revoked. | It sends an empty page now and then, which fails once either has happened. | `access.TestADiffThatFindsNothingEndsWithItsToken` |

## Found by abusing a token

| what happened | the fix | test |
|---|---|---|
| Forty unfinished frames held 3.8 GB, even after their token was revoked. | [Limits](limits.md), and an ended token's connections are closed. | `access.TestUnfinishedMessagesAreBoundedAndFreedByRevocation` |
| A token could open any number of watchers and take any number of pins, which nobody could list or drop. | Limits, and `coppice lease`. | `access.TestWatchersAreBounded`, `access.TestLeasesAreBoundedListedAndDropped` |
| One token's backlog at the committer came before every later write, and had those shed. | Tokens take turns. | `commit.TestAFloodDelaysOnlyItsOwnToken` |
| Stalled PUTs could take all of an S3 endpoint's requests, and outlived their token. | A share for each token, which is checked again while it has requests. | `s3api.TestStalledPutsTakeOnlyTheirTokensShareUntilItIsRevoked` |

## Found by mistyping a setting, a guard or a clock, and by connecting without a token

| what happened | the fix | test |
|---|---|---|
| A member that was restarted with a typo in `--store` acknowledged uploads that nobody could read, and stored commits in the wrong place. | The root names the store, and the member exits ([store-identity.md](store-identity.md)). | `server.TestAServerWithAnotherStoreExits` |
| A server with a wrong secret passed `status` and `/readyz`, and signed uploads. | It tries the store first, and every 5 s. | `server.TestAServerWithAWrongSecretDoesNotServe`, `TestAnIdleLeaderThatIsDeniedHandsOverAndComesBack` |
| `init` made an empty tree, without a word, in a place that had one. | It has the members look. | `server.TestInitRefusesAPlaceWithATree` |
| In the SDK, `Guarded{Seen: 0}` meant "look again". A zero `IfUnchanged` or `Seen` in the options of a put, copy or remove meant no guard at all. | Looking is asked for by `LookFirst`. The optional guards are pointers, and version 0 is an error. | `clustertest.TestAnUnsetGuardIsAnError` |
| One write under a clock that was a year ahead emptied the trash. A clock that was behind dated new trash as old. | A median of clocks dates commits ([agreed-time.md](agreed-time.md)). | `server.TestOneClockCannotEmptyTheTrash` |
| Without a token, unfinished headers held 10 MB a connection, and idle connections stayed for ever, on all three ports. | A limit on connections that have shown no token ([strangers.md](strangers.md)). | `access.TestAStrangerIsNotReadForEver`, `s3api.TestSilentStrangersMakeRoomForOthers` |

## Found by the second independent check

| what happened | the fix | test |
|---|---|---|
| An `import` whose server died exited with "it did not happen", and 8,100 of its files were in the tree. `gc` and `put -r` could say the same. | Once begun, they end as "outcome unknown" (bee03f4). | `cli/testdata/exit_codes.txt` |
| `coppice gc` failed with a conflict if a routine collection began in the same instant. | It looks again, and takes over (e36d59e). | `gc.TestACollectionAskedForOutlastsOneThatHasJustBegun` |
| Under TLS, a server that died during the handshake made every waiting call fail as "internal error". | It is unavailable like any other, and the SDK goes on to the next. | `client.TestAServerThatHangsUpDuringTheHandshakeIsOnlyUnavailable` |
| Reading 18 named versions at once from a cold server took up to 46 s. A server held four, and so rebuilt each again and again. | It holds up to 64, if they are small (78a1a5b). | `replica.TestTheShelfHoldsManySmallVersionsOrAFewLargeOnes` |

## Found by the last runs of the simulation and of torture

| what happened | the fix | test |
|---|---|---|
| Schedule 299049, one of 100,000: a read of a large file outlasted the faults by 10 s. Its GET was one of the store's slow ones, in a brownout, and its twin failed in an outage. The SDK then waited for the slow one alone, for up to 30 s. | A twin that fails is replaced. | `client.TestATwinThatFailsIsReplacedWhileTheFirstTryHangs` |
| Schedule 915819 with `-fanout 4`: a server stayed behind for over 10 s after the faults. While it was cut off it had tried again and again to reach one old root, whose blocks were collected, with twice the patience each time. It sat the last attempt out, though it had heard of a newer root. | A repeated attempt at the same root ends when the root moves. That seed failed 21 times in about 2,000 before, and never after. | `replica.TestAFollowerThatWasCutOffDoesNotWaitOutAnOldRoot` |
| Torture, seed 9203: the checker's search gave up on a round with ten writes of unknown outcome, which counts as a failure. One was a `chmod` of a directory, whose stamp a later create had overwritten, so its only hint was too late. The system had done nothing wrong: with the fix, the saved history is explained whole. | A third guess ignores the hints of updates. As before, a guess can only find an order that the model accepts. | `history.TestAHintThatIsTooLateDoesNotExhaustTheSearch` |

## Found by aging a tree

| what happened | the fix | test |
|---|---|---|
| Chunks were listed one page at a time. Under [`bench age`](age.md) each collection took twice as long as the one before. | They are listed in stripes, side by side (b614724). | `gc.TestChunksAreListedSideBySideAndInOrder` |
| What was in the trash during a large collection stayed in the bucket after it expired, until half the tree had been written again. | It is kept in a generation of its own (8cf931b). | `gc.TestWhatWasInTheTrashAtAFullCollectionGoesSoonAfterItExpires` |
| A checkpoint that rewrote a large catalog ran out of time, again and again, and `status` said nothing. | Each renews a range (95dc3e1), and `status` says when they are late. | `commitlog.TestALargeCatalogIsRenewedALittleAtATime`, `health.TestJudge` |
| The tail then grew until no server could load it in the minute that it had. | The tail has a bound, and a start keeps its progress. | `commit.TestTheClusterComesBackAfterCheckpointsWereLongRefused`, `TestAStartKeepsItsProgress` |
| Replay read the catalog one request at a time. | It reads a level at a time. | `commit.TestReplayReadsTheCatalogSideBySide` |
| One token's refused writes, under new ids, slowed everybody and stopped takeovers. | The reply cache is in segments, with a bound for each token. | `commit.TestAFloodOfNewClientsDoesNotHinderATakeover` |
| Schedule 479: in very short epochs, writes were set aside for the reply cache's segments again and again. | The first commit of an epoch waits briefly for them. | `commit.TestARepeatAtATakeoverKeepsItsTurn` |
| One flipped bit in the catalog failed every checkpoint, or every start. | Its blocks have spare copies, and renewal stops at one that it cannot read. | `commit.TestAnyOneBlockOfTheCatalogMayBeDamaged`, `TestALostPartOfTheCatalogFailsOnlyWhatNeedsIt` |
## Found while locks were built

| what happened | the fix | test |
|---|---|---|
| `flock -n` succeeded on two mounts at once, and sqlite lost inserts that it had reported. | Locks are rows of the catalog, under a lease with a fence: see [locks.md](locks.md). | `mount.TestFlockHoldsAcrossMounts`, `TestALockShowsWhatTheLastHolderWrote` |
| Of 30 runs of `flock -n FILE true`, two failed with "invalid argument". The kernel had given the new open file the number of the last, whose release was still under way, and could have ended the new lock. | An owner that is an open file is known by its handle. | `mount.TestALateReleaseLeavesTheNextOwnerItsLock` |
## Found while extents were built

| what happened | the fix | test |
|---|---|---|
| By reading: a patch of 30 bytes that made a file of 64 KiB of zeros put all of those in its commit, and a write could hold 10,000 such patches. | Holes of over 4 KiB stay holes. A write holds 1,000 patches at most, and the copy of a small file counts towards the tail's bound. | `namespace.TestAShortPatchCannotMakeALongChange` |
| By reading: with a version as its base, a writer would miss another's change that came after its own within that version, and overwrite it without the trash. | The outcome gives a fingerprint of the content, which the next patch carries. | `namespace.TestOnlyOverwritingAnothersBytesFillsTheTrash` |
| In the first collector without rows for chunks, a PUT that landed after its key was deleted stayed for good on a quiet tree. | A quiet tree lists a thousand chunks at each turn, and one that is newer than the last full trace calls for another. | `gc.TestHedgedPutLandsAfterItsKeyWasDeleted` |

## Found by taking checks out

| what happened | the fix | test |
|---|---|---|
| `bench lab` passed, audit included, on a server that stored nothing, and on one without the exists check or the cycle check. | Every server is killed before the audit, and probes try what must be refused (5c6ebd4). | `TestBenchCatchesEachShortcut` in `.ci/planted`, `workload.TestProbesCatchEachSkippedCheck` |
| On a real S3 server the audit of `bench` did not end: it read objects that only the fake store has. | There it compares their names (5c6ebd4). | `workload.TestWithoutTheArchiveReferencesAreCheckedByName` |
| `init --keys` synced its files but not their directory, so a power cut could lose the keys of a tree that was already in use. | It syncs the directory, and those that it made (4a39dcc). | `access.TestSavedKeysSurviveAPowerCut` |
| The register synced one parent of its directory. If `--data` made more levels than one, or ended in a slash, a power cut could lose the whole record. The fake store synced none, and nor did the SDK for the directory in which it keeps a failed save. | `durable.MkdirAll` syncs each (4a39dcc). | `register.TestASavedRecordSurvivesAPowerCut`, `fakestore.TestWhatIsAcknowledgedSurvivesAPowerCut`, `clustertest.TestKeptBytesSurviveAPowerCut` |

## Writing through the mount

| what happened | the fix | test |
|---|---|---|
| Over a quota, or without the right to write, only `close` failed. Most programs do not look, and exited 0 with an empty file. | Lookups tell the rights and the room left, and `open` and `write` refuse (b8ca055). | `mount.TestMissingRightsFailTheOpen`, `TestAFullQuotaFailsTheOpenOrTheWrite` |
| A token that could write but not delete could not `cp` or `>` a new file: its second save replaced its first. | A save is a patch (6d644cf). | `mount.TestCreatingAFileNeedsNoRightToDelete` |
| Appends from two mounts lost about half of the lines, and of two halves of a file one was lost. Every call succeeded. | The same. An append has no offset until it commits. | `mount.TestAppendsFromManyMountsAllArrive`, `TestTwoMountsWriteTwoHalves` |
| A program's open output was dropped without a word if it was unlinked on the same mount. | It goes to the trash, and later writes are kept and fail the `close`. | `mount.TestOutputThatIsUnlinkedIsNotSwallowed` |
| Bytes that were kept from a new file opened with `O_TRUNC` were saved by hand over the start of a longer file, not in its place. | The record has the truncation. | `mount.TestAKeptFileReplacesWhatItWasOpenedToReplace` |

## Found by recovering beside an old cluster, and from a bad copy

| what happened | the fix | test |
|---|---|---|
| Old servers that were only paused during `recover` woke and acknowledged writes, as did the new ones. | A [stop marker](stop-marker.md) (1095185). | `recovery.TestAPausedClusterAcknowledgesNothingAfterARecovery`, `cli.TestRecoverStopsAClusterThatStillRuns` |
| If listings lagged beyond `--settle`, `recover` left acknowledged writes out and exited 0. | It asks for later commits and epochs by name. | `recovery.TestCommitsAndEpochsThatAreNotListedComeBack` |
| A bucket that was copied while in use was recovered without a word. | `recover` loads the tree and checks it. | `recovery.TestABucketThatWasCopiedInUseDoesNotPass` |
| The simulation's last step could loop without pause once its time was up, if a leak remained. One run took 87 GB. The leak was false: an epoch record's key was a prefix of its commits' keys, and the step looks keys up by prefix. | The loop ends with its context, and the key has a suffix. | none; schedule 172 showed it in 2 runs of 16 |
| `fsck.TestLeaksAreWhatTheCollectorSweeps` collected 20 s after two commits, on a store whose listings lag by up to 30 s. It passed by the luck of its seed, until one more PUT moved the dice. | It waits for the listing. | itself |
## Found by ageing the trash and the names

| what happened | the fix | test |
|---|---|---|
| The trash expired at most 25 million items a day, and a restart replayed each expiry from a cold block. | It is [a tree of its own](trash.md), and expiry moves its floor (88f18ee). | `gc.TestExpiryIsOneSmallCommitThatARestartReplaysUnread` |
| One damaged leaf of old trash failed every checkpoint. | A checkpoint goes round it, and it expires in its turn (88f18ee). | `trash.TestDamageStopsNeitherCheckpointsNorExpiry` |
| Nothing expired during a long or blocked collection, and `status` said that all was well. | Expiry runs beside it, and every server reports late work (12e91e1). | `gc.TestExpiryGoesOnBesideABlockedCollectionWhichIsReported` |
| Eleven names on a 1 MB tree kept 429 MB of commits. | A name gets [a tree of its own](named-trees.md) (12e91e1). | `gc.TestANameLetsGoOfTheLog` |
| An `rm -rf` on a mount could not be undone, and empty directories were lost for good. | `trash restore` gathers its items and makes parents (12e91e1). | `mount.TestARecursiveRemovalCanBeUndoneWhole` |

## Reading large files

| what happened | the fix | test |
|---|---|---|
| Each open large file took up to 160 MB, with no total: `samtools depth` over 29 BAMs took a mount to 2.5 GiB. | All share [one budget](reader.md) (f8e21ee). | `client.TestOpenFilesShareOneBudgetAndIdleOnesGiveWay` |
| A region of a BAM waited for the store several times in a row. | A jump fetches 256 KiB, and indexes are remembered (f8e21ee). | `client.TestARegionCostsOneWaitAndFewBytes` |
| A remount, or a move of its directory, made a file be fetched again. | A cache on the client's disk (f8e21ee). | `clustertest.TestTheDiskCacheOutlastsClientsAndMovesAndIsNotTrusted` |

## Found by the simulation, once names had trees of their own

| what happened | the fix | test |
|---|---|---|
| A server began to rebuild a named version from the log. The name then got its own tree, its commits were collected, and the read waited for them until its client gave up. | The replay ends when the log lets go of the version, and the read turns to the tree. | `gc.TestAReaderThatWaitsForANamesCommitsTurnsToItsTree`; seed 2166 |
## Fresh files

| what happened | the fix | test |
|---|---|---|
| A file over 64 KiB could not be read elsewhere for up to 10 s after it was acknowledged. | [A server holds a copy](handover.md) (590f6a7). | `clustertest.TestAFreshFileIsReadWhileTheStoreHidesIt` |
| A copy was not found if the list of servers changed between the write and the read. | A reader is told of two more servers. | `clustertest.TestACopyIsFoundAfterAServerHasJoined` |
| On a thin link every commit's PUT timed out, and each new epoch sent it all again. | [A window, and timeouts on progress](thin-link.md). | `commit.TestAThinLinkOnlySlowsWrites`, `client.TestAnUploadThatKeepsMovingIsNotCutShort` |
| `status` said that all was well while commits stalled or failed. | It reports the oldest commit's wait, the link, and why an epoch ended. | `commit.TestASilentStoreEndsTheEpochWhateverIsInFlight`, `health.TestJudge` |
| A checkpoint wrote a small file's body again for each clone of its leaf. | It writes it once. | `commit.TestACheckpointWritesWhatClonesShareOnlyOnce` |
| A few writes that cloned and touched deep chains took each server past 10 GiB. | A write is [charged for its work](costly-writes.md). | `commit.TestACostlyWriteIsRefusedAndChangesNothing` |
| A chain 2 million deep took `fsck` to 9 GB. | What lies deep is [checked later, from an empty stack](bugs/a-deep-tree-counts-as-damaged.md). | `fsck.TestAWalkGoesDeeperThanAnyPathCanReach` |
| A full bucket could not be emptied. | [A reserve](full-bucket.md) is released. | `server.TestAFullBucketCanBeEmptied` |
## Saves in doubt

These were found by reading, and each test failed first. All are in `client/clustertest`.

| what happened | the fix | test |
|---|---|---|
| A truncation ended in `ErrUnknown`, arrived after a later append had been acknowledged, and emptied the file. Appends borrow another identity, so they did not void it. | Before a save, the client voids the writes that it has given up. | `TestASaveThatArrivesLateDoesNotUndoALaterOne` |
| `resave` under another token took an unchanged file for proof that a save had failed. The save then arrived, and its bytes were there twice. | It answers `ErrUnknown`, and names the token that can tell. | `TestAnAppendThatMayYetBeMadeIsNotResavedUnderAnotherToken` |
| `resave` wrote changes to part of one file into another that had taken its name. | The record says which file it was. | `TestKeptChangesDoNotGoIntoAnotherFileOfTheSameName` |
| After a save in doubt that had been applied, `SaveTo` with `Replace` at another path reported success and wrote nothing there. | The earlier save stands in only at its own path. | `TestASaveElsewhereAfterOneInDoubtHasTheContent` |
| A detached Writer took writes while a save was in doubt, and dropped them on learning that it had been applied. | It learns the outcome first. | `TestADetachedWriterKeepsWhatFollowsASaveInDoubt` |

## Found by deleting the directory of a running job

| what happened | the fix | test |
|---|---|---|
| A file that was open for writing did not exist for others. `rm -r` took its directory without asking, the job exited 0, and the trash held an empty directory. | [It is marked and saved while it is open](open-files.md), and a removed file's output goes to the trash. | `mount.TestAnOpenFileShowsAsBeingWrittenAndStopsADelete`, `TestTheWholeOutputOfADeletedRunComesBackWithIt` |
| A save that failed was known only to the mount's log. | Mounts report to the servers, and `status` shows it. | `mount.TestAFailedSaveShowsInTheStatusUntilItIsMadeGood` |
## Found by an attack with a project's token

[The figures are here.](access.md#an-attack-by-somebody-who-wrote-none-of-it)

| what happened | the fix | test |
|---|---|---|
| Small writes that copied large ranges took gigabytes of a server's memory. | The ranges count against the token. | `TestCopiedRangesCountAgainstATokensMemory` |
| Stats and listings of files with many attributes did so too. | Attributes count for what their maps take. | `TestAttributesCountForWhatTheyTakeInMemory` |
| Thousands of locks on one file held the committer for seconds. | Comparing locks counts as work, of the write and of its token in the batch. | `TestAWriteCannotCompareLocksWithoutBound`, `TestCostlyLocksPostponeOnlyTheirOwnTokensWrites` |

## Found by replacing the outputs of running jobs

| what happened | the fix | test |
|---|---|---|
| A save, and a move that replaced its file, fell into one commit. The writer took the other file for its own, and its next save gave wrong bytes without an error. | The committer applies a save after whatever in its batch may displace the file. | `clustertest.TestTheVersionOfASaveShowsThatSave` |
| A writer that took its name back copied its file from a version in which it was marked, so it stayed unfinished. | The mount resumes the copy before it finishes. | `mount.TestAWriterThatTakesItsNameBackLeavesAWholeFile` |

## Found by running the whole suite over and over

| what happened | the fix | test |
|---|---|---|
| A store outage swallowed every attempt at a checkpoint's PUT. Checkpoints have no timeout, so none was made from then on. | A PUT with no answer after 3 s is sent again whatever the budget says, then at doubling intervals. | Seed 2915 of the simulation: 25 failures in 1,307 runs before, none in 1,362 after. |
| A server that is not a member had heard from only the leader when it was cut off from it, and refused a read that a follower could serve. | It also asks the members whose first answer is still due. | `register.TestRemoteReadsThroughAFollowerWhenItMust`, which failed in 2 runs of 33. |
| An import that was started again got a conflict, in 1 run of 23. The likely cause, from reading, is a commit that the failed run had left on its way. | An import that ends waits up to 2 s for its commits. | `ingest.TestInterruptedImportTakesEveryKeyOnce` |
| `relocate` gave up on a register that was slow to answer. | It asks again, and reads the root to learn what became of a swap. | `server.TestRelocate` |
| Once, the planted `vote-from-old-disk` showed as 153 s of silence and no wrong answer; 16 other runs caught it. The logs were not kept. Probably the root went back to a version that had been collected. | That case now keeps 10 minutes of history. It still demands a wrong answer. | `.ci/planted` |
