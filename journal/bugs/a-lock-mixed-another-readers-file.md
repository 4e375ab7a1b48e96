# One reader's lock gave another reader a mix of two files

**How it showed.** A reader that took no lock got 128 KB of a file and 30 MB of its replacement, because another descriptor on its mount took a shared
lock.

**Cause.** Both descriptors are of one node, and so share the kernel's pages and size. The lock has to bring the new bytes into those.

**Fix.** It is mended in part. When a lock changes bytes under a handle that only reads and was never under a lock, that handle's reads fail with
`ESTALE` (`mount/bystanders.go`). The kernel asks before any read that reaches the end, so no pass through the file ends without the error. The reader
does not keep its version, and may be served pages that the locker has fetched before it gets the error.

**Test.** `mount.TestAReaderBesideALockerNeverEndsWithAMix`. `TestAReaderBesideALockerKeepsItsVersion` shows what is left, and is expected to fail.

**Cost.** Such a lock reads the history, to tell appends from other changes.

**Rejected.** These were argued, not built. A stored file for each handle does not help, since the kernel serves cached pages without asking, and
would then give the locker old bytes too. Whether a handle bypasses the cache is fixed at its open, when nobody knows who will lock; and even if all
did, they would share one size and one set of mapped pages. A node for each open is exact, but the processes of one machine would no longer see each
other's writes, or share one cached copy of a reference.
