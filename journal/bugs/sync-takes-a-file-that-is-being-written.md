# `sync` took a local file that was still being written

**Found by** an independent test of the clients.

**How it showed.** A program added a line every 0.3 s. `sync` copied the part as a whole file, and exited 0.

**Cause.** It noticed only a write that fell within its own read.

**Fix.** It asks for a read lease, which Linux refuses while the file is open for writing. That tells nothing of another user's file, on a network file system or on macOS; the guide says so.

**What lost.** To leave out each file with a recent mtime would fail every sync that follows its job at once.

**Test.** `TestASyncLeavesOutAFileThatIsOpenForWriting`, in `internal/frontend/mirror/clustertest`.

**Cost.** Three system calls for each file. Between the last two, another program's open for writing waits, or fails if it may not block.
