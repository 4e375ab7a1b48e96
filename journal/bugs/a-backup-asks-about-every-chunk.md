# A backup's work follows the size of the tree (open)

**How it shows.** A backup of a tree in which little has changed takes about as many requests as the tree has chunks.
By [arithmetic](../../docs/scale.md), after four to seven weeks at the lab's load a daily backup takes all day. A prune makes a backup that is under way fail, so one must then be left out for it.

**Cause.** Each backup reads all metadata, and asks the place of the backups about every chunk.

**Test.** `backup.TestABackupsWorkFollowsWhatHasChanged`, which is expected to fail.

**What has been mended.** [Collection goes on](daily-backups-kept-collection-off.md) while it asks.

**Weighed.** A backup could take the last one's word for what has not changed. Then a chunk that the place has lost is never copied again, and every later backup succeeds with that hole.
A listing would answer for 1,000 chunks at once. But it comes in the order of keys and the walk in that of paths, so one of them must be sorted on a disk, which has not been built.
