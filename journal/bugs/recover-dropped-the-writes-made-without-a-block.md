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
They can be many, since a server that has the root's block in memory goes on writing. Writing the rebuilt tree out as a new checkpoint would keep them. That was weighed, and not built.

**Going further back lost old files.** In a quiet tree, compaction may have run since the root was written. The earlier catalog looked for the moved blocks in packs that had been deleted,
so files of any age were lost, and putting the root back did not help. The search now stops at a commit that condemns a pack, and gives up nothing.
The cost is that such a tree cannot be read until the block is back. The test is `TestALostRootDoesNotCostTheOldFilesThatWereMovedSince`.

**Left open.** The versions that are given up are all in the log: `TestALostRootCostsNoVersionThatTheLogHas` is expected to fail.
The recovery's commit could name the earlier checkpoint, and keep them. That was weighed: the collector takes each checkpoint to be built on the one before, and would free blocks that are in use.
