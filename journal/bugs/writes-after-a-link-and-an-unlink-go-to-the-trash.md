# Writes after a link and an unlink go to the trash

**Found by** an independent test, as a lead.

**How it showed.** A program linked its open file, removed the first name, and wrote on. `close` succeeded, and the link lacked the later bytes and stayed unfinished.

**Cause.** A link is a clone, and the descriptor stays with the source. No `close` fails for a removal on its own mount.

**Fix.** The mount notes whether a file has changed since its last link. If so, and it has lost its name, `close` gives `ESTALE` while any of its links exists.
A file that has a link is no scratch file, so its bytes reach the trash. To move the descriptor to the link was not built: there may be several, and others may have changed them.

**Cost.** A program that writes after it has published its file is told so, and does not get what a local disk would give it.
`mount.TestAProgramThatDropsItsOwnFilesNameClosesItWithoutAnError` had demanded the silent close, and has lost that row to the test below.

**Test.** `mount.TestWritesAfterALinkAndAnUnlinkReachTheLinkOrFail`.
