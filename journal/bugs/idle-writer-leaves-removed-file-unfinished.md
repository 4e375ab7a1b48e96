# A writer that wrote nothing left a removed file unfinished

**Found by** an independent review of open files.

**How it showed.** A program had a log open for appending, and wrote nothing. The log was removed, and the program closed it. The trash had it only as unfinished.

**Cause.** The timer had put the writer's name in the entry, but only a writer with edits made a whole item at its finish.

**Fix.** Every writer whose name made the file unfinished does so. One without edits adds no item that is itself unfinished, which could hide a whole one.

**Cost.** One more item in the trash, which shares its bytes.

**Test.** `mount.TestARemovedFileIsRestoredWithAllThatItsWritersHadSaved`.
