# A checkpoint compacts every clone of a large directory

**How it showed.** By reading, and then in a test: one empty file in each of 60 clones had a checkpoint write 18 MiB again for each.

**Cause.** A write is charged for the nodes that it copies. If it leaves an insert buffer overfull, the checkpoint also rewrites all the leaves beneath that, and each clone has its own copy of the buffer.

**Fix.** Compaction was already left to a later checkpoint if a leaf was slow to come. Now it also is once a checkpoint has written 256 MiB of nodes on one core.

**Test.** `TestACheckpointDoesNotCompactEveryCloneOfALargeDirectory` in `engine/commit`.

**Cost.** In a checkpoint that large, some insert buffers stay overfull until their directories next change.
