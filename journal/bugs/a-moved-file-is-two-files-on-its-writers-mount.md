# A file that was moved elsewhere is two files on its writer's mount

**Open.**

**How it showed.** A program has `/f` open, and has written `saved,` and then, unsaved, `unsaved,`. Another client moves the file to `/g`. A second program on the first mount appends `appended` to `/g`, and closes it.
Then the first closes. No call fails, and `/g` holds `saved,unsaved,`. The former file, with the append, is in the trash.

**Promises.** The trash is as P47 says for writes that overlap. But these did not: the append began after the write had returned, on the same machine, and without the move it lands after it.
So an append is missing from its file (P45), because the open file has not followed the move as far as its own mount's names go (P49).

**Cause.** A lookup finds a node by its directory and name. A node that has been moved elsewhere is not under its new name, so the lookup makes a second node, which lacks the unsaved writes.
The two then behave as two mounts do. [A rewritten file that stays unfinished](a-mount-leaves-its-mark-on-a-rewritten-file.md) has the same cause.

**Fix.** None has been tried. A lookup that is about to make a node for a file would have to find out whether one that is open for writing has moved there, and link that.

**Test.** `mount.TestAnAppendUnderAFilesNewNameFollowsItsMountsUnsavedWrites`, which is marked as expected to fail.
