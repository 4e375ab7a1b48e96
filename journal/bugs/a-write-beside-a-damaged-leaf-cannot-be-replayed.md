# A write beside a damaged leaf cannot be replayed

**How it showed.** A leaf of a large directory was damaged. Its neighbour was emptied, and got a new name during the checkpoint. That write was
acknowledged, and then no checkpoint could be adopted and no server could start.

**Cause.** The checkpoint drops an emptied leaf, so its range falls to the neighbour. A replay on that checkpoint must look in the neighbour, unless it has
its fingerprints. The committer had not needed to.

**Fix.** An edit in the range of an emptied leaf looks where it would after the checkpoint (`heir` in `btree/insertbuffer.go`). So it is refused as corrupt, and is in no commit.
A replay must not look there. It may empty a leaf that the committer did not, and at first it then failed on the damaged neighbour.

**Tests.** Both of `damaged_neighbour_test.go` in `engine/commit`. A rarer case has [a file of its own](a-replay-on-another-shape-meets-a-damaged-node.md).

**Cost.** Such an edit may load one more leaf.
