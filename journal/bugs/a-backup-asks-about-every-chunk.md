# A backup's work follows the size of the tree

**How it shows.** A backup of a tree in which little has changed takes about as many requests as the tree has chunks.
By [arithmetic](../../docs/design/scale.md), after four to seven weeks at the lab's load a daily backup takes all day. A prune makes a backup that is under way fail, so one must then be left out for it.

**Cause.** Each backup reads all metadata, and asks the place of the backups about every chunk.

**Test.** `backup.TestABackupsWorkFollowsWhatHasChanged`.

**What has been mended.** [Collection goes on](daily-backups-kept-collection-off.md) while it asks.

**Tried.** Two ways to spare the requests were built, in a few lines each. With either, a backup succeeded that could not be restored.

- It took the last backup's word for old chunks. A chunk that the place had lost was never copied again: `TestABackupCopiesAgainAnOldChunkThatItsPlaceHasLost` failed.
- It took a listing's word, which answers for 1,000 chunks at once. That failed where the listing kept a key whose object had gone: `TestABackupCopiesAgainAnOldChunkThatItsPlaceOnlyLists`.
  Such a listing is outside what `--settle` assumes, but a backup survives it today. A large tree would also need its keys sorted on a disk, or several passes.

**Why no fix could keep the old promise.** The place may lose any chunk between two backups, and says nothing unless it is asked. So a backup that vouches for every chunk must hear of each,
and its work follows the size of the tree. A listing would only make that cheaper.

**Mended** by [giving that promise up for a weaker one](../backups-by-change.md). A backup takes the last one's word, and scrubs a share. It asks about at least 16 chunks, and about all
if one is missing, so both tests above still pass. A single lost object could then go unnoticed for a month.
So that became `--quick`, and [a plain backup lists its place](../backups-by-change.md#what-a-backup-vouches-for).
