# A truncated log went on in the trash, and each `fsync` succeeded

**Found by** an independent test of 2802e2b1, of what the documents admit.

**How it showed.** A job ran as `job >log`, and another machine truncated the log. All that the job synced from then on went to the trash. Only its last `close` said so.

**Cause.** Only a close looked whether the writer had been displaced. The lines cannot stay in the tree: the job makes the calls of a first run whose rerun begins with `: >out`.

**Mend.** `fsync`, `msync` and a write with `O_SYNC` give `ESTALE` too. The program may then give up, so its item in the trash is marked as a part. A removal still fails no sync.
The committer had dropped such a mark if its save had no new edits, and now keeps it.

**Tests.** "a logger that syncs after copytruncate" in `mount.TestTheLastToEmptyAFileOwnsIt`, `mount.TestASynchronousWriteIsToldOfAnEmptying`, and the stories' check `untoldBySync`.
