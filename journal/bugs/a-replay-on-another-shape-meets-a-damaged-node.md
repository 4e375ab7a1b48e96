# A replay on a checkpoint of another shape meets a damaged node

**How it showed.** An inner node of a large directory is damaged, and no server has a copy. While a checkpoint is being written, a whole run of names
next to that node is removed, and one of them is made again. That write is acknowledged. The checkpoint then cannot be adopted, because the write cannot be replayed on it.

**Cause.** The checkpoint has compacted the neighbour into two nodes. The replay empties the first, whose range then falls to the damaged node. The committer still had one node, which was not empty.

**Fix.** A replay that meets an unreadable block starts again, and leaves each emptied node in its place until its end, when one sweep drops them. So the damaged node keeps the range that it has
in the checkpoint, and the committer has accepted no write in that. No reader or checkpoint sees an empty node, and a replay that meets no damage is as before.

**Tests.** `TestWritesAroundADamagedNodeCanBeReplayed` in `engine/commit` has the two of some 19,000 random runs that showed it. `TestASweptReplayEqualsTheOriginal` in `core/namespace` compares swept trees with the committer's.

**Cost.** A replay that meets damage is made twice. If the node was dropped in an earlier step of a reload, the reload fails once, which ends the committer's epoch, and the next succeeds.

**What was tried.** The rule for [leaves](a-write-beside-a-damaged-leaf-cannot-be-replayed.md) does not carry over, since the committer cannot know where a compaction will divide a node.
Giving the range to the newer neighbour is not enough, since the two halves may have different parents.
