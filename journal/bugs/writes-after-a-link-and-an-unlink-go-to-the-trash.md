# Writes after a link and an unlink go to the trash

**Found by** an independent test, as a lead.

**How it showed.** A program linked its open file, removed the first name, and wrote on. `close` succeeded, and the link lacked the later bytes and stayed unfinished.

**Cause.** A link is a clone, and the descriptor stays with the source. No `close` fails for a removal on its own mount.

**It is still open,** and no mend has been tried. The `close` could fail if a clone of its removed file lacks its last edit.

**Test.** `mount.TestWritesAfterALinkAndAnUnlinkReachTheLinkOrFail`, which is marked.
