# A crash in a burst of writes shut a cluster on a thin link

**Found by** an independent test of [the fix for the last batch](old-disks-that-lack-one-batch-serve-an-older-tree.md), which had brought it in.

**How it showed.** All members were killed during a burst of large commits, and started again on a thin link to the store. Writes never resumed.

**Cause.** Each server put both copies of every unpublished commit at once, and had at most a minute for all of them. Each try began from nothing.

**Fix.** A look and its PUTs are given up only when a request stands still, as a command's are. One copy of each commit is put, eight at a time. The next committer makes the other, as after any crash.

**Test.** `TestAFaultOfTheStoreDoesNotDropTheLastBatch` in `engine/rollback`, the case of a thin link.

**Cost.** Reads at a server that starts wait for as long as those transfers move.
