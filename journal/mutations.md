# Taking the checks out

**The problem.** `go test ./...` passed with no hash check on a block from a peer, and with no `fdatasync` in the register. A swing past
commits that were not stored failed one simulated schedule of 250. Fault runs seldom reach such code: their peers never lie, and a killed process loses no write,
since the kernel still has it.

So we took out each hash check, each sync and each wait for the store, one at a time, and ran the tests of its package. Where they passed we wrote a
scripted test. To repeat one, edit the line and run the test named. All were tried on top of 23e9cb4 or later. A star marks a test that is new.

## Hashes and lengths

| taken out | in | fails |
|---|---|---|
| the hash of a peer's block | `blockstore/fetch.go` | `TestAWrongBlockFromAPeerIsPassedOver`* |
| the check of a peer's pack | `blockstore/fetch.go` | `TestAWrongPackFromAPeerIsPassedOver`* |
| the hash of a block in a streamed pack | `blockstore/blockstore.go` | `TestWrongBytesThatWereStreamedAreNeverUsed`* |
| the hash of a block from the store | `blockstore/fetch.go` | `TestADamagedBlockInTheStoreIsCorruptOnEveryPath`* |
| the same, when it came with a neighbour or in a scan | `blockstore/lately.go` | the same* |
| the hash in `Expand`, which most of these share | `block/pack.go` | `TestDamageNamesItsBlock`, and others |
| the hash of a block in the disk cache | `diskcache/diskcache.go` | the seeds of `FuzzDamage` |
| a commit's own hash; that it is the commit asked for; the hash asked for | `commitlog/commit.go` | `TestACommitIsCheckedWithOrWithoutItsHash` |
| the link to the parent, in fetching; in replay | `commitlog/log.go`; `advance.go` | `TestACommitThatIsNotTheParentIsCorrupt`* |
| the same, in `recover` | `recovery/search.go` | `TestACommitWhoseParentWasReplacedIsNotRecovered`* |
| a chunk's hash, in the SDK | `client/transfer.go` | `TestReadOutlastsTheStore` |
| the hash of a 64 KiB piece; of the index of pieces | `client/transfer.go`; `pieces.go` | `TestARangedReadIsSmallAndChecked` |
| a referenced object's ETag | `client/transfer.go` | `TestReferenceIsReadInRangesWithItsETagChecked` |
| a chunk's hash, in `fsck` | `fsck/file.go` | `TestDamageIsReportedByPath` |
| its index against the data; against the stored index | `fsck/file.go` | `TestAChunkWhoseIndexIsWrongIsFound`* |
| a chunk's length, in `fsck` | `fsck/file.go` | `TestAChunkOfTheWrongLengthIsFoundWithoutReadingIt`* |
| the checksum of the register's record | `register/disk.go` | `TestDamageCostsAtMostWhatItTouches` |

## Syncs

| taken out | in | fails |
|---|---|---|
| `fdatasync` of a record; the sync of its directory; of the parents | `register/disk.go` | `TestASavedRecordSurvivesAPowerCut`* |
| the sync of a record that is loaded | `register/disk.go` | `TestALoadedRecordSurvivesAPowerCut`* |
| the wait for the disk before an acknowledgement | `register/save.go` | `TestTheLeaderDoesNotCountItselfUntilItsDiskHasTheEntry`* |
| the same, before a promise | `register/save.go` | `TestAPromiseWaitsForTheDisk`* |
| the system calls `fsync`; `fdatasync` | `base/durable` | `TestSyncsReachTheKernel`* |
| the sync of a key file; of its directory | `access/keys.go` | `TestSavedKeysSurviveAPowerCut`* |
| the sync of bytes kept after a failed save; of their record; of its name; of the directory's | `client/keep.go` | `TestKeptBytesSurviveAPowerCut`* |
| the fake store's sync of an object; of its name; of a delete | `fakestore/disk.go`, `engine.go` | `TestWhatIsAcknowledgedSurvivesAPowerCut`* |

These syncs go through package `durable`. In a test, `durabletest` notes what each file and directory held when it was synced, and builds the tree that the worst
power cut would leave. That the package itself calls the kernel is shown on a pipe, which the kernel refuses to sync. Moving the syncs there showed [two bugs](bugs.md#found-by-taking-checks-out).

The other options were only argued. `strace` needs a tool that `go test` may not have, and shows that a call was made, not that it was enough. A device that drops
unsynced writes is the real thing, but needs root; the runs on [separate machines](separate-machines.md) do that by hand.

## Store first

| taken out | in | fails |
|---|---|---|
| that each later commit of a swing is stored | `commit/publish.go` | `TestASwingStopsAtTheFirstCommitThatIsNotStored`* |
| that its first commit is stored | `commit/publish.go` | `TestNothingIsAnsweredOrShownBeforeTheSwing`, and others |
| the error of a commit's PUT | `commit/publish.go` | `TestACommitWhosePutTimesOutIsNeverPublished`* |
| the wait for a checkpoint's packs | `commit/checkpoints.go` | `TestACheckpointIsNotAnnouncedUntilItsPacksAreStored`* |
| the wait for a checkpoint's commit to be published | `commit/checkpoints.go` | `TestACheckpointIsNotAnnouncedUntilItsCommitIsPublished`* |
| the PUT itself | `blockstore/fetch.go` | `TestASwingStopsAtTheFirstCommitThatIsNotStored`*, and others |

We had expected only the three known holes. Nine more mutations passed their packages' tests: the three links to a parent, the length and the two checks of the index in `fsck`, the promise,
the failed PUT, and the checkpoint's commit.
