# `recover` dropped the writes that were made without a block

**How it showed.** Servers started without [a block that the tail changes](a-damaged-block-that-the-tail-changes-stops-a-start.md), and took writes elsewhere.
Then the register was lost. `recover` named all those versions as lost, and `--accept-loss` went on from before them, so that putting the block back no longer helped.

**Cause.** Its replay skipped nothing. It took a tail that needs a lost block for one that no server could start from, and no checkpoint is made in that state.

**Fix.** It skips what a server would, and names the block as a loss. With `--accept-loss` the tree goes on from the newest commit, and is whole once the block is back.
A pack of the catalog is still never skipped.

**Test.** `TestWritesThatWereMadeWithoutABlockComeBack` in `maintenance/recovery`.

**Cost.** If the lost pack is of the newest checkpoint, `recover` used to give a sound tree without the tail. Now it gives the newest tree with that damage, and the sound one is a version in its history.
