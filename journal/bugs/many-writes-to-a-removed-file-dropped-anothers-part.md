# Many writes to a removed file dropped another writer's part

**Found by** an independent test of 2802e2b1, on limits.

**How it showed.** Two ranks shared a file, and one had closed it. After `rm -r` the other made 30,000 scattered writes. The restored file was whole, with zeros for the first rank's bytes. Nor did such a writer follow its file back from the trash.

**Cause.** A displaced writer sends all its changes with every save. Above 24,000 edits it built an item from its own old base, and not from the file's home.

**Fix.** [Such a save leaves out what the home has already](../large-displaced-saves.md), and the writer saves before its new edits fill a write.

**Test.** `TestRanksShareARemovedFileHoweverManyRangesTheyWrite`, `TestAWriterThatLosesItsHomeSendsAllItsRangesAgain`.
