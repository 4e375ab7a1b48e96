# A damaged block that the tail changes stops a start (open)

**How it shows.** One bit of a directory's block flips in the store while the committer has that block in memory. A write to the directory is acknowledged, and every
server stops before the next checkpoint. None can then start until a good copy of the object is put back. Once it is, nothing is lost.

**Cause.** A commit is a logical record, so replaying it needs the blocks that it changes.

**Test.** `TestADamagedDirectoryThatTheTailChangesDoesNotStopAStart` in `engine/commit`, which is expected to fail.

**Two cures were weighed, and neither was built.**

| cure | why not |
|---|---|
| Replay past the block, and leave a link there that always reads as damaged. | It trades an outage for a loss. The link must outlast a repair of the object, or the skipped writes would vanish in silence. So a checkpoint would make the loss of the block's other entries permanent, where today a backup mends it all. What was moved into the directory would be lost too, and what was moved out would have no content. Totals would differ between a server that had the block and one that had not. |
| Store with each commit the blocks that it is the first to change. Followers are sent them already. | It loses nothing, but is not a whole cure: the commits made during a checkpoint are replayed on that checkpoint's new blocks, which they cannot carry. And it was measured that one create among 2 million entries would then store 26 KB before it is acknowledged, and not 450 bytes. |

The first is fit only for a command that an operator runs once it is known that there is no good copy, as with `coppice discard`.
