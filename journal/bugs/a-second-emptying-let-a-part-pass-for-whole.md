# A second emptying let a part pass for whole

**How it showed.** Four ranks on two mounts each opened one file with `O_TRUNC`, and wrote their parts. The first two got `ESTALE`.
The last two closed without an error, and the tree had their parts behind a hole, as a whole file. `O_TRUNC` and then `ftruncate(0)` did the same.

**Cause.** Only an emptying that met another client's live writer [marked the file for holes](../last-to-empty.md). A second one on the same mount met none, since those were overtaken already, and began a content without the mark.
Every story had one emptying for each mount, and the oracle looked only at the output that had displaced another directly.

**Fix.** If the file has the mark, any live writer counts, and so the new content gets it too.
To pass the mark on always would have failed a sparse rerun of a job that died long ago.

**Tests.** Three stories in `mount.TestTheLastToEmptyAFileOwnsIt`, and `commit.TestSavesAgreeWithTheModel`.
