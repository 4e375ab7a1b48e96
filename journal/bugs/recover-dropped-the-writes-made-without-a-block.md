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
- The trash is rebuilt too, unless [one of its nodes has been condemned since](a-rebuilt-root-lost-the-trash.md): only the newest checkpoint's trash is kept. Then it is that one, with whatever it has lost.

The tests are `TestALostRootCostsNoVersionThatTheLogHas` and `TestARebuiltTreeOutlivesCollections`. Two of those above now demand the last write too.

The cost is that all the commits since that checkpoint are in memory at once, in `recover`, and in a server that opens one of those versions. `recover` still names the lost pack, and needs `--accept-loss`.

**Then** the rebuild took in the tail too, and so failed if the tail changed another lost block, and all the tail was given up. Now it ends at the newest checkpoint, whose number it keeps,
and the servers replay the tail as after any start. The test is `TestALostRootDoesNotCostATailThatChangesAnotherLostBlock`.

It also ran a second time within `--timeout`, so a long one could never finish with the default. Now it runs once, and is stored before that wait begins.
The test is `TestALongRebuildIsNotCutShortByTheWaitForTheRoot`.

**Left open.** If a commit before the newest checkpoint changes another lost block, or has lost both its copies, there is nothing to rebuild from, and `recover` goes back.
`TestALostRootAndALostDirectoryCostNoVersion` is expected to fail. Skipping that change would leave an unknown node, which no checkpoint can hold.
Ending the rebuild before it would leave later checkpoints announced in the tail, and servers would take those up.

A copy from an old version, or a restore from the trash, logs the blocks of its source. If those were in the lost pack, the rebuilt source is whole and the copy is not.
`recover` names it, and collection stops until it is discarded. `TestALostRootDoesNotCostACopyFromItsVersion` is expected to fail. The commit does not say which version the source was in, so a replay cannot copy it again.
