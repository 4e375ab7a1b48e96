# A replay on a checkpoint of another shape meets a damaged node (open)

**How it shows.** An inner node of a large directory is damaged, and no server has a copy. While a checkpoint is being written, a whole run of names
next to that node is removed, and one of them is made again. That write is acknowledged. The checkpoint then cannot be adopted, because the write cannot be replayed on it.
It is the state of [a damaged block that the tail changes](a-damaged-block-that-the-tail-changes-stops-a-start.md), and has the same way out: a good copy of the object.

**Cause.** The checkpoint has compacted the neighbour into two nodes. The replay empties the first, whose range then falls to the damaged node. The committer still had one node, which was not empty.

**Test.** `TestWritesAroundADamagedNodeCanBeReplayed` in `engine/commit`, which is expected to fail. Two of some 19,000 random runs show it, with nodes of 4 or 8 keys.

**What was tried.** The rule for [leaves](a-write-beside-a-damaged-leaf-cannot-be-replayed.md) does not carry over, since the committer cannot know where a compaction will divide a node.
A replay could keep an emptied node in its place, but every reader assumes that only the leaves under an insert buffer can be empty. That was not built.
