# `recover` dropped the writes that were made without a block

**How it showed.** Servers started without [a block that the tail changes](a-damaged-block-that-the-tail-changes-stops-a-start.md), and took writes elsewhere.
Then the register was lost. `recover` named all those versions as lost, and `--accept-loss` went on from before them, so that putting the block back no longer helped.

**Cause.** Its replay skipped nothing. It took a tail that needs a lost block for one that no server could start from, and no checkpoint is made in that state.

**Fix.** It skips what a server would, and names the block as a loss. With `--accept-loss` the tree goes on from the newest commit, and is whole once the block is back.
A pack of the catalog is still never skipped.

**Test.** `TestWritesThatWereMadeWithoutABlockComeBack` in `maintenance/recovery`.

**Cost.** If the lost pack is of the newest checkpoint, `recover` used to give a sound tree without the tail. Now it gives the newest tree with that damage,
and the versions before that checkpoint are sound in its history.

**Afterwards.** If that pack had the root's top block, as it usually does, `--accept-loss` gave a tree in which nothing could be read or written, and no version had the checkpoint's last write.
So `recover` passes over such a version, as it used to. The test is `TestATreeWhoseRootIsLostGoesOnFromTheCheckpointBefore`.

**And then** it gave up the tail for nothing, if earlier checkpoints shared that block: it went back one checkpoint, to a tree that lacked the root too. It had looked
at the root only if the tail changed it. Now it always reads the root, and goes back only to a version that has one. If the log cannot rebuild such a version, it gives up nothing,
and the tree is whole once the block is back. The tests are `TestTheTailIsNotGivenUpForATreeThatLacksTheSameRoot` and `TestNothingIsGivenUpIfNoVersionHasItsRoot`.

The cost is that it may go back further than before: to the end of the last change to the tree that a checkpoint wrote. It names those versions, and needs `--accept-loss`.
They can be many, since a server that has the root's block in memory goes on writing.

**Going further back lost old files.** In a quiet tree, compaction may have run since the root was written. The earlier catalog looked for the moved blocks in packs that had been deleted,
so files of any age were lost, and putting the root back did not help. The search now stops at a commit that condemns a pack, and gives up nothing.
The cost is that such a tree cannot be read until the block is back. The test is `TestALostRootDoesNotCostTheOldFilesThatWereMovedSince`.

**The cure.** The versions that were given up were all in the log. So `recover` now first replays from the newest checkpoint of history that has its root, and its own commit names
the result in the place of the newest checkpoint (`maintenance/recovery/rebuild.go`). It goes back, as above, only if that fails, and says why.

- The collector takes each checkpoint to be built on the one before. So that commit removes the checkpoints in between from the catalog, and the trees of named versions that were built on them.
- [The trash is rebuilt too.](a-rebuilt-root-lost-the-trash.md)

The tests are `TestALostRootCostsNoVersionThatTheLogHas` and `TestARebuiltTreeOutlivesCollections`. Two of those above now demand the last write too.

The cost is that all the commits since that checkpoint are in memory at once, in `recover`, and in a server that opens one of those versions. `recover` still names the lost pack, and needs `--accept-loss`.

**Then** the rebuild took in the tail too, and so failed if the tail changed another lost block, and all the tail was given up. Now it ends at the newest checkpoint, whose number it keeps,
and the servers replay the tail as after any start. The test is `TestALostRootDoesNotCostATailThatChangesAnotherLostBlock`.

It also ran a second time within `--timeout`, so a long one could never finish with the default. Now it runs once, and is stored before that wait begins.
The test is `TestALongRebuildIsNotCutShortByTheWaitForTheRoot`.

**Another lost block, changed before the newest checkpoint,** still sent `recover` back, since no checkpoint can hold a skipped change. But none need be made. The recovery's commit now names the earlier checkpoint itself,
and a replay takes that as withdrawing the later ones (`Draft.Begin` in `engine/commitlog`). The servers then start as [after any such damage](a-damaged-block-that-the-tail-changes-stops-a-start.md), and are whole once the block is back.
The tests are `TestALostRootAndALostDirectoryCostNoVersion`, `TestATreeWithoutItsRootAndADirectoryIsWholeOnceTheDirectoryIsBack`, and `TestRecoverWithoutTheRootAndADirectoryGivesUpOnlyWhatIsDiscarded` in `cli`.

If that earlier checkpoint then lost its root too, a second `recover` rebuilt it, but the servers went on naming the lost one, which the first recovery's commit had named. So they started without a root.
A replay now takes the checkpoint of every recovery's commit. The test is `TestTheCheckpointThatARecoveryWentOnFromCanBeRebuilt`.

`recover` also went back if an earlier recovery had rebuilt a checkpoint since, because a replay from before that does not learn of its packs. The recovery's commit now has their rows. The test is `TestARebuiltCheckpointCanBeWithdrawn`.

**A copy from an old version, or a restore from the trash,** logs the blocks of its source. If those were in the lost pack, the rebuilt source was whole and the copy was not.
Now the copy's row in the catalog says where the source was. The rebuild takes it again from the version that it has just replayed, and the recovery's commit puts the result in that row (`maintenance/recovery/recopy.go`).
A start, an old version, `fsck` and a backup all look there. The tests are `TestALostRootDoesNotCostACopyFromItsVersion`, `TestCopiesFromALostCheckpointAreMadeAgain` and `TestACopyIsMadeAgainThoughAnEarlierChangeIsSkipped`.

In 250 random histories that lost one or two roots, and about half of them an older pack too, no version was given up, and nothing was lost that `recover` had not named. Seven had a loss that it did name.

A first version moved the rebuilt checkpoint on to the last copy of the tail. That could not pass a skipped change, and so lost the copies after one.
To write the lost pack again, byte for byte, was weighed. But a checkpoint's bytes depend on what was in memory, and on how many cores it took.

Both [change the format](../../docs/design/format.md#external-subtrees). Older trees stay readable, but their copies do not say where they came from. Each such row grows by the source's path,
and a start or an old version looks up the row of each copy that it replays, if a recovery or a restore of a backup has come since.

At first every tree did that, one row at a time. On a cold server a version with 50,000 such copies took 98 s of simulated time to open, and not 0.08 s, and a read has 20 s.
Now a tree that was never recovered reads no row, and another scans them, which takes 0.9 s. The test is `TestAVersionWithManyCopiesIsOpenedWithFewReadsOfTheCatalog`.

A copy whose source holds a skipped change [is retaken by each replay](copy-stays-damaged-after-recover.md).

**Left open.** Since [directories have two copies](../two-copies.md), the cases below take the loss of the register and of both copies of two packs.
With one copy of each lost, `TestALostRootAndALostDirectoryDoNotCostACopyOfThatDirectory` passes.

`recover` still goes back, or leaves the tree without its root, in these cases. It names what it gives up, and needs `--accept-loss`.

- History does not reach back to a checkpoint with a root, or both copies of a commit since then are lost. The root's block and that commit were the only objects that had those writes, so no fix is possible without a third copy.
- The servers would have to start from the earlier checkpoint, but its tail would be nine tenths full, so that a discard might be refused. Or the earlier trash has lost a node, and a collection has run since.
  `TestALostRootAndALostDirectoryCostNoVersionWhateverTheTail` is expected to fail. It passes if `recover` goes on all the same, but that is not safe.
  A full tail refuses every write, even the discard that would empty it. And a collection lets go of all beneath a node that it cannot read, so that trash may name packs that are about to be deleted.
