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

**Left open.** A server that has the root's block in memory goes on writing, so the versions that are then named and given up can be many. And if earlier checkpoints
share that block, the tail is given up for a tree that lacks it too: `TestTheTailIsNotGivenUpForATreeThatLacksTheSameRoot` is expected to fail.
Falling back only to a root that can be read has not been tried.
