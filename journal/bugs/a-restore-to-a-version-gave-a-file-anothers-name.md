# A restore to a version gave a file another's name

**Found by** an independent test of the core.

**How it showed.** One transaction moved two samples' files to one path. `trash restore --from` put the first one's bytes at the second one's path. A file that a transaction had moved into a directory and removed with that was left out.

**Cause.** An item was traced through all the moves of the version that removed it, or through none.

**Fix.** An event has the index of its change, as an item's id has. The trace starts exactly there.

**Test.** `TestARestoreToAVersionFollowsTransactionsAndUndeletes`.

**Cost.** A few bytes in each event.
