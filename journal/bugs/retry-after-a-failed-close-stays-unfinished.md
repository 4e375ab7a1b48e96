# A rewrite after a failed close stayed unfinished

**Found by** an independent check of recorded calls.

**How it showed.** The `close` of a new file gave `ETIMEDOUT`. The program wrote the file again with `O_TRUNC`, and every call succeeded. The file was unfinished for good.

**Cause.** The first writer stays live while its kept save waits. The file was still empty, so the truncation took it for a rank. Its kept save was then refused, and it became a dead writer of the second output.

**Fix.** Before a mount empties a file, it makes its own closed writers of that dead ones. The truncation finishes those.

**Left.** Another mount cannot tell that writer from a rank. Its rewrite stays unfinished if it comes before the kept save is made or refused, and the file has no saved bytes.

**Cost.** One more commit for each such writer.

**Test.** `mount.TestARewriteAfterAFailedCloseOnItsMountIsWhole`. `TestARewriteAfterAFailedCloseOnAnotherMountIsWhole` is marked.
