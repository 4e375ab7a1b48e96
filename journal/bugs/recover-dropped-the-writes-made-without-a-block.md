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
No server can have written a file without that block, so `recover` passes over such a version, as it used to. The test is `TestATreeWhoseRootIsLostGoesOnFromTheCheckpointBefore`.
