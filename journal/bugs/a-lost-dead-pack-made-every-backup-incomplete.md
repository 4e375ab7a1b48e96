# A lost pack that nothing needed made every backup incomplete

**How it showed.** `fsck` had once exited 0 after bits were flipped in a pack of the catalog. So each object of a small tree, with names, trash, history and a large file, was harmed in some 40 ways:
single bits all along it, cut short, made longer, and deleted. Whenever `fsck` found nothing, a cold reader read the catalog, the reply cache, the trash and every kept version, and a backup was taken.

No reader ever failed. The bits that `fsck` passes over are in a pack's header, in dead blocks, in spare copies of the catalog's blocks, and in an epoch's record, which only `recover` reads.
But with an old pack of the catalog deleted, `fsck` passed and each backup exited 10. None counted towards `prune --keep`, and a repair found nothing to do.

**Cause.** A backup copies every pack that the catalog lists, and counted a missing one as damage, though it had by then read every block that it needs.

**Fix.** It goes on without such a pack, as it does with one of the wrong size. A needed block that is missing is still damage.

**Afterwards.** A pack that the walk had read, and that the store no longer showed when it was to be copied, passed for such a one. The backup lacked it, exited 0, and counted towards `--keep`.
After a walk of 30 s, one stray 404 was enough. So the walk now notes each pack from which it has read a block, and the absence of such a pack is damage.

**Test.** `TestALostPackThatNothingNeedsDoesNotMakeABackupIncomplete` and `TestABackupThatLacksAPackThatItHasReadSaysSo` in `maintenance/backup`.

**Cost.** Nothing tells of the loss of a pack that nothing needs. A backup keeps the ID of each live pack in memory.
