# One reader's lock gave another reader a mix of two files

**How it showed.** A reader that took no lock got 128 KB of a file and 30 MB of its replacement, because another descriptor on its mount took a shared
lock.

**Cause.** Both descriptors are of one node, and so share the kernel's pages and size. The lock has to bring the new bytes into those.

**Fix.** It is mended in part. When a lock changes bytes under a handle that only reads and was never under a lock, that handle's reads and
`copy_file_range` fail with `ESTALE` (`mount/bystanders.go`). The mount asks for `FUSE_AUTO_INVAL_DATA`, so that the kernel names the handle before it
serves a `read` from its cache. It names none for a mapping. So if `/proc` shows that such a handle's opener has the file mapped, and is not the locker,
the lock fails with `ESTALE` instead, and the mapping keeps its version. A descriptor that is opened afterwards has another node, and can be locked.
The lock fails too if a thread of that opener waits in `splice` or `sendfile` from the file, as it does while it feeds a slow program. Before, such a sender passed on the old file's start and the new one's rest, with no error.

**What is left.** The reader gets an error, and does not keep its version. A mapping that is made later or is not seen, a `sendfile` or `splice` that is not seen waiting, and a `read` that is under way when the lock is
granted are served from the cache with no request, and can get pages that the locker has fetched.

**Test.** `mount.TestALockIsRefusedRatherThanChangeWhatAnotherProcessHasMapped`, `TestALockIsRefusedRatherThanChangeWhatAnotherProcessIsSending`, `TestAReaderBesideALockerNeverEndsWithAMix` and `TestAReaderBesideALockerIsGivenNoNewByte`. `TestAReaderBesideALockerKeepsItsVersion` and
`TestAMappingBesideALockerIsGivenNoNewByte` show what is left, and are expected to fail.

**Cost.** Such a lock reads the history, to tell appends from other changes. A cached read asks the mount, but no server, every 100 ms, and each time if
the file is open for writing on the mount or has changed under a lock. The kernel drops a file's pages when `stat` or `open` shows it another time.
In one case it does ask a server each time: a lock has brought in a file that another machine is still writing. 2,000 cached reads then took 1.2 s
instead of 3 ms, and in an outage each waits for `--timeout` before it gives the cached bytes. The kernel's request does not say whether the read
is at the end of the file, where a look that was left out would hide what has been appended.

**Tried.** At first the mount relied on the request that the kernel makes before a read that passes the end of the file. A reader that stops at the size
that it knows, as `tar` does, or reads at random, never made one, and got the new bytes with no error. Answering each read's request with the true time
made writes and reads in turn 12 times slower, since the kernel dropped all pages after each write.

Every handle that only reads was also made to bypass the cache, since nothing says at its open whether it will lock. That is one line, and `TestAMappingBesideALockerIsGivenNoNewByte`
then passes, because its locker only reads. But a locker that maps the file, or may write it, still fills the pages that all share, and all still share one size. Before Linux 6.6 no reader could have a shared mapping.
And on a file of 256 MiB that had been read before, a random read of 4 KiB took 930 µs instead of 2.6, reading on in steps of 4 KiB gave 64 MiB/s instead of 1,700, and in steps of 128 KiB 850 instead of 5,000. It was not kept.

Then a lookup for an open that only reads was given a new node whenever the old one had an unlocked reader and no writer. That is seven lines. Without `--cache`, both tests that are expected to fail then pass:
the locker reads the new bytes, and the reader keeps the old, in a mapping too. It was not kept, since it harms files that nobody locks or changes elsewhere:
- Linux allows a name one inode, so the second open unhashes the name of the first. `/proc/PID/fd` then showed the first reader's file as `f (deleted)`, and programs find their own files that way. No answer of the mount can prevent that.
- The first reader no longer saw a write on its own mount, even after `fsync`. One node with several ids could mend that, but not for a shared mapping.
- Readers that are open at once each had their own pages. The second read of 64 MiB took 91 ms instead of 24, and ten jobs would keep ten copies of a reference in memory.

Nor is it complete: with `--cache` no lookup comes, a locker that may write joins the reader's node, and two opens can both look the name up before either has a handle.

**Argued, not built.**
- A stored file for each handle does not help by itself, since the kernel serves cached pages to all.
  With the bypass, `read` would keep its version. But `fstat` names no handle, so a reader that goes by the size would take a part of the old file for all of it.
- The kernel names the handle when it asks for attributes before a read, so each could be told its own version's size and time, and the kernel would drop the other's pages.
  But nothing tells the mount when that read has ended. Two at once would mix, and the locker too could then be given old bytes.
- Refusing the lock beside any reader would fail all jobs that have opened one lock file, as soon as one of them rewrites it.
  Refusing it only beside those that have read would still fail correct jobs that look before they lock, and a `splice` from cached pages is not seen to read.
- The mount could set `O_DIRECT` on the locker's descriptor, through `pidfd_getfd`. That changes a program's flags behind its back, and leaves the size and the locker's own mappings shared.
