# The console showed a part as if it were the whole

A text file's page ended after 32 KiB with no word. After `rm -rf` on a mount, restoring the directory said that it was back, though its files were still in the trash.

**Cause.** Neither page looked at what it had left out.

**Fix.** A preview says, above and below, that the file goes on. A restore from the trash says if items from beneath the path are left, and names the command that brings them.
It does not bring them itself, since the page had not shown them as part of that row.

**Tests.** `TestThePreviewOfALongFileDoesNotPassForAllOfIt`, `TestARestoreFromTheTrashSaysWhatItLeftThere`.
