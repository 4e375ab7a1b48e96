# `sync` took two files of one size and mtime for equal

**Found by** an independent test of the command line.

**How it showed.** Two samples were swapped by `mv`. `sync --get` exited 0, and left the local copies as they were.

**Cause.** It compared only size and mtime, in both directions.

**Fix.** Such files are compared byte by byte. A cache spares that: it has a hash of the local inode, ctime, mtime and size, the path, and the version since which that path has led to the same file.

**What lost.** These lost on paper. Comparing the two ctimes trusts two clocks, and misses a swap of directories. An extended attribute changes the source, and not every file system has them. Always comparing makes each resumption read all that was copied.

**Test.** `TestASyncTellsApartFilesOfOneSizeAndTime`, in `internal/frontend/mirror/clustertest`.

**Cost.** The first sync of an existing copy reads both sides in full, and so does each without a cache directory. A file that was sent within two minutes of its mtime is compared by the next sync too. The cache takes 8 bytes a file on disk, and twice that in memory.

These are the times of `coppice sync` for 100,000 files of 6 bytes, against `coppice dev` on 3 cores of a busy machine. Old and new ran in turn, three times each.
The new ones include the other mends of `sync`: ACLs, open files and moved directories.

| | 2b84dc28 | now |
|---|---|---|
| the first copy | 0.86–1.01 s | 1.39–1.76 s |
| nothing has changed | 0.23–0.30 s | 0.48–0.64 s |
| likewise, with the cache lost | 0.26–0.28 s | 2.15–2.72 s |
