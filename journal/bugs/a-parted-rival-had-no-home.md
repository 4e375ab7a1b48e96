# A rival that had parted in the trash had no home

**Found by** the [exhaustive test and its long stories](../every-short-story.md).

**How it showed.** Two mounts had emptied a file, which was then removed, and one overwrote the other. If its item was restored, it did not follow, and the file stayed unfinished.
Its item had no birth, so a restore took it for newer than a later file of that name. A rival that emptied the file in the trash got `EEXIST` after a restore, and one that parted after a restore left the other's closed output unfinished.

**Cause.** A parted writer rebuilt a private copy from the history at each save.

**Fix.** The save that parts begins a home, under an id made of the file's and the writer's name. Later saves are made to that, by the code that all homes share.
The answer says where the rivals had bytes, so the writer judges its holes at its close, as in the tree. The writer says that it has parted, so a repeat after a lost answer parts again, and other saves look for no second row.

**Also.** A closed output that lay before a rival's bytes was whole nowhere once that rival overwrote it. The entry now remembers its length, and the parting puts it in the trash.
An output with a gap where its rival wrote stays unfinished: alone it has a hole, and with those bytes it is a mix. [A close says so](a-rank-is-dropped-and-no-call-fails.md).

**Cost.** A row in the catalog, and up to 64 ranges in that save's outcome.

**Tests.** The rivals of `mount.TestStoriesThatHaveBrokenAPromise`, and "a closed output before a rival's bytes".
