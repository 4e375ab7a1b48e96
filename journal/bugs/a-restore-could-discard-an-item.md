# A token that might not discard trash destroyed an item by restoring it

**How it showed.** One write restored an item and then truncated or removed it. No version ever had the bytes, so an item older than the history was gone at once.

**Cause.** The restore took the item out of the trash, whatever followed in the write.

**Fix.** After a restore, whatever the same write removes, replaces or overwrites goes to the trash. Another write cannot touch the item in that commit, so some version has it.

**Test.** `access.TestARestoreIsNoWayToDiscardAnItemOfTheTrash`.

**Cost.** Such a write cannot skip the trash.
