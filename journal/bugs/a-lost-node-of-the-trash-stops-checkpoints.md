# A lost node of the trash stops every checkpoint

**How it showed.** The store lost a pack that held a node of the trash, just after an item in that node had been discarded. After a restart no checkpoint
was made again, the tail filled, and all writes were refused.

**Cause.** A checkpoint went on without a removal if the node was corrupt, but not if it was missing. And where it did go on it forgot the removal, so the
item was back in the trash once the object was mended.

**Fix.** A checkpoint waits 2 s for such a node, and then returns the removals that it could not apply. The commit that announces it makes them again,
so they are in its tail, and each later checkpoint tries them until it succeeds or the items expire. The format is the same.

**Tests.** Both of `losttrash_test.go` in `engine/commit`.

**Cost.** While such a node is missing, each checkpoint takes 2 s longer.
