# Writes that cost more than their size

A write had limits on its bytes and its operations, and none on its work. Three attacks showed the difference.

| attack | cause | now |
|---|---|---|
| Clone a directory of 32 files 2,500 times, and touch each clone: 237 GB for the checkpoint. | Each copied leaf wrote its files' content again. | Lists of extents were already written once. Now bodies of 1 KiB or more are too. |
| Clone and touch deep chains: twelve writes took 10 GiB on each server. | A touch copies a node for each level. | The write is charged for those, and refused at 256 MiB. |
| A chain 2 million deep took `fsck` to 9 GB. | Each level holds stack. | `fsck` stops at 65,536 levels, and reports the place as damage. |

Work is counted where the B+tree copies a node, because no look at the request can tell what its paths share or what their leaves hold. A write
that passes the limit is undone like any other that fails. What is beyond a free allowance also limits the batch, and counts against the tail.

These options were only argued:

- **Count every write.** That is a look at 64 entries for each copied leaf, on the hot path. So a write of one step, on a path of up to 64 levels,
  is not counted. It can copy about 0.5 MB a level, if the leaves are full of long attributes and symlinks, and the tail's bound does not see that.
- **Refuse moves that make the tree too deep.** That needs each directory's height in its entry. An exact one cannot be kept when a subtree leaves, and an
  upper bound creeps up with ordinary moves until it refuses honest ones.
- **Have `fsck` put deep subtrees aside for later.** Other walks would take them for checked, and the one that put them aside may be abandoned.

The charge is not stored in the commit, so a new committer underestimates the tail that it inherits.
