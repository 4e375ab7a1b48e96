# A late append set a log's mtime back

**Found by** an independent test of the mounts.

**How it showed.** One mount appended and kept the log open. Another appended and closed. When the first closed, the log grew and its time went back, so `make` missed the change.

**Cause.** A mount sent the time of its last `write` as if a program had set it.

**Fix.** The save says which it is. If another has changed the file since and left a later time, the file gets that of the commit.

**Cost.** None.

**Test.** The scenario of this name.
