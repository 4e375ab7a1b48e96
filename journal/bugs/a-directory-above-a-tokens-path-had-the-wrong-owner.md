# A directory above a token's path had the wrong owner, and shut users out

**Found by** an independent test of 2802e2b1, of the mount.

**How it showed.** `/projects` had mode 750 and the lab's group. On a shared mount with a token for `/projects/liver` it showed as root's, and the group got `EACCES`.

**Cause.** Such a directory was shown with its mode, but without any attribute.

**Fix.** It keeps its owner and group, and a mount compares them as it does the mode.

**Test.** `TestRefusalsTellNothing`.
