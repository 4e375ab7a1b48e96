# A rebuilt root lost the trash

**How it showed.** `recover` [rebuilt a lost root](recover-dropped-the-writes-made-without-a-block.md), and nothing in the trash could be listed or restored.
The trash's top node is written into the same pack as the root's, if the same checkpoint changes both. It took a collection since the checkpoint before, of any pack at all.
Without one the trash was rebuilt, but `recover` still said that it was lost.

**Cause.** A collection keeps only the newest checkpoint's trash, so after one the rebuild never used the earlier trash. And the check always read the newest.

**Fix.** After a collection it reads the earlier trash, and uses it if the catalog still keeps every node. The check reads the one that is used.

**Tests.** `TestALostRootDoesNotCostTheTrashAfterACollection` and `TestARebuiltTrashUsesNoCondemnedNode` in `maintenance/recovery`.

**Cost.** Such a recovery reads all the trash's own nodes, however short `--check-for` is.

**If the collection had taken one of them,** the trash was still lost. A restore or a discard replaces a leaf, and the other items of that leaf were then in the lost pack alone.

So the collector now keeps the nodes of the horizon's trash too, as it does the horizon's tree (`markFormerTrash` in `maintenance/gc`). Every later trash is made of those and of packs since the horizon.
It keeps none of the items that have left, so `trash empty` frees their bytes as soon as before. A node that cannot be read is let go, and stops no collection.

The tests are `TestALostRootDoesNotCostATrashWhoseOldNodesWereCollected` and `TestTheTrashsOldNodesGoWithHistoryAndTheirLossStopsNoCollection`.
The first used to demand that the old nodes' pack was deleted. It still does in the case where that pack is compacted. `TestARebuiltTrashUsesNoCondemnedNode` now condemns the pack itself, as an older binary did.

The cost is that a replaced node stays for `--history`, and that each trace reads those nodes. What an older binary has collected is gone, and `recover` then uses the newest trash and names what that lacks.

**Weighed, and not built.** A pack of its own for the trash's nodes would have passed the test, but one lost object would still have cost the trash. To trace the horizon's trash whole would have kept discarded bytes for a day, even in a full bucket.
