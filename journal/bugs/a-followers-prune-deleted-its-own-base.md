# A follower's prune deleted the backup that its next one built on

**How it showed.** By reading, and then in a test with two followers on one place. A backup was listed as sound and lacked a chunk, until the scrub came to that.

**Cause.** Beside its prune, a follower builds on its own last backup, and is not shown newer ones. The prune kept "the newest two that a follower took", which it took to include that one.
If another follower had taken both, the base was deleted, with all that only it had.

**Fix.** The prune is told the base, and keeps every backup from that on.

**A wrong turn.** The first test passed without the fix. In a small tree the scrub asks about every chunk, and to ask is to claim. It takes 300 chunks and a short prune.

**A neighbour.** With the oldest 30 of 220 chunks deleted from the place, the next backup succeeded and could not be restored. The backup of 3fa817b8 copied them again. The scrub asks about 16 neighbours, so it
can miss even a large loss. A lifecycle rule takes the oldest objects first, so every backup now asks about the oldest chunk too. Any other loss can still go unseen for a month.

**Tests.** `backup.TestAFollowersPruneSparesWhatItsNextBackupNeeds/overtaken` and `TestWithinAMonthBackupsAskAboutEveryChunk`.
