# One reader's lock gave another reader a mix of two files

**How it showed.** A reader that took no lock got 128 KB of a file and 30 MB of its replacement, because another descriptor on its mount took a shared
lock.

**Cause.** Both descriptors are of one node, and so share the kernel's pages and size. The lock has to bring the new bytes into those.

**Fix.** It is mended in part. When a lock changes bytes under a handle that only reads and was never under a lock, that handle's reads and
`copy_file_range` fail with `ESTALE` (`mount/bystanders.go`). The mount asks for `FUSE_AUTO_INVAL_DATA`, so that the kernel names the handle before it
serves a `read` from its cache.

**What is left.** The reader gets an error, and does not keep its version. A mapping, `sendfile`, `splice` and a `read` that is under way when the lock is
granted are served from the cache with no request, and can get pages that the locker has fetched.

**Test.** `mount.TestAReaderBesideALockerNeverEndsWithAMix` and `TestAReaderBesideALockerIsGivenNoNewByte`. `TestAReaderBesideALockerKeepsItsVersion` and
`TestAMappingBesideALockerIsGivenNoNewByte` show what is left, and are expected to fail.

**Cost.** Such a lock reads the history, to tell appends from other changes. A cached read asks the mount, but no server, every 100 ms, and each time if
the file is open for writing on the mount or has changed under a lock. The kernel drops a file's pages when `stat` or `open` shows it another time.
In one case it does ask a server each time: a lock has brought in a file that another machine is still writing. 2,000 cached reads then took 1.2 s
instead of 3 ms, and in an outage each waits for `--timeout` before it gives the cached bytes. The kernel's request does not say whether the read
is at the end of the file, where a look that was left out would hide what has been appended.

**Tried.** At first the mount relied on the request that the kernel makes before a read that passes the end of the file. A reader that stops at the size
that it knows, as `tar` does, or reads at random, never made one, and got the new bytes with no error. Answering each read's request with the true time
made writes and reads in turn 12 times slower, since the kernel dropped all pages after each write.

**Argued, not built.**
- A stored file for each handle does not help by itself, since the kernel serves cached pages to all.
- If every handle that only reads also bypassed the cache, `read` would keep its version. No file would be cached by the kernel any more, and
  handles would still share one size and one set of mapped pages.
- A node for each open is exact, for mappings too. But the processes of one machine would no longer share one cached copy of a reference, nor see each
  other's writes unless the mount carried those from node to node.
- Refusing the lock instead would fail all jobs that have opened one lock file, as soon as one of them rewrites it.
