# A rebuilt root lost the trash

**How it showed.** `recover` [rebuilt a lost root](recover-dropped-the-writes-made-without-a-block.md), and nothing in the trash could be listed or restored.
The trash's top node is written into the same pack as the root's, if the same checkpoint changes both. It took a collection since the checkpoint before, of any pack at all.
Without one the trash was rebuilt, but `recover` still said that it was lost.

**Cause.** A collection keeps only the newest checkpoint's trash, so after one the rebuild never used the earlier trash. And the check always read the newest.

**Fix.** After a collection it reads the earlier trash, and uses it if the catalog still keeps every node. The check reads the one that is used.

**Tests.** `TestALostRootDoesNotCostTheTrashAfterACollection` and `TestARebuiltTrashUsesNoCondemnedNode` in `maintenance/recovery`.

**Cost.** Such a recovery reads all the trash's own nodes, however short `--check-for` is.

**Left open.** If the collection did take one of them, the trash is the newest, with whatever that has lost. Its items are then in no object, so only a collector that kept
the trash of every checkpoint in history could mend it. `TestALostRootDoesNotCostATrashWhoseOldNodesWereCollected` is expected to fail.
