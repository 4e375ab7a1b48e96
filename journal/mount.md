# The mount: inodes over a tree that has only paths

The kernel names files by inode, and holds them for days. The tree has no inode numbers. A mount that
turns each request into a path would save an open file under a name that its run has since left, into
whatever directory has come to lie there.

## Which entry a node is

| option | verdict |
|---|---|
| Ids in the tree | Not built. Finding an id needs an index, and a clone could no longer be one entry. |
| A path and a version, guarded; fail when it has moved | Safe, but a `mv` would fail every job in the run. |
| The same, and ask the history where it went | Chosen (b740e75). |

The guard already existed for writes. Reads needed the same test, so a stat now tells `path_attached`
(f83be40). A failed guard starts a watch at the node's version, and the first event that displaces it gives
its next place. A watch on the old path is not enough: one version can move a run twice and leave a decoy
at the first stop, so that version is read again as widely as the token allows (5e6d484). Files being
written are located every 5 s, so their search stays short and inside the history.

Two mounts can put the same path in one version, and then the stamps cannot say whose bytes are there.
A file's node therefore also has to match in size and in the nanosecond of its time.

With the guard removed, or the trash flag of unlink, both the package's tests and `coppice torture` fail.

## Lookups

At first each element of a path cost a quorum round; [mount-speed.md](mount-speed.md) tells how that ended. Two ways to save them were dropped unbuilt, as they can be stale:

- Let the kernel cache directories, and check the whole path on the last element. But the kernel refuses
  by type without asking: creating a file where another mount has just removed a directory gives `EISDIR`.
- Let one round serve a thread's whole walk. FUSE does not say where one system call ends.

`--cache` is there for those who want it. A file's attributes need no round of their own: the file was
either just looked up, or is open.

## Small files

`go test ./internal/mount -run '^$' -bench . -benchtime 1x`: three servers and the `hostile` store in the
test's process. The 32-core machine was shared, at a load average of 50 to 200. Nothing here has been
measured on a quiet one. Each number is one run.

| 1,000-byte files/s | 7932f10 to 3d3032f | f65eb26 | 1cd9a0f | aim: 2,000 |
|---|---|---|---|---|
| 256 threads, 256 directories | 3,282; 2,563; 3,398 | 4,234 | 3,888; 3,642; 3,737 | met |
| the same at depth 12 | 2,038; 1,752; 1,528 | 2,684 | 2,698; 2,199; 2,357 | met |
| 256 threads, one directory | 430; 476; 437 | 577 | 654; 697; 686 | **missed** |
| one thread | 26; 22 | | 26; 26; 24 | one commit a file, which a test counts |

The first two columns differ in the machine's load more than in the code. The miss at depth 12 was that load.

### One directory

Linux holds a directory's lock over the lookup before a create and over the create, so they go one at a time.
Clocks in the handlers, with the mount on the leader, gave the mean microseconds under the lock:

| | lock passes on, lookup arrives | lookup | create arrives | create | files/s |
|---|---|---|---|---|---|
| as built | 296 | 851 | 233 | 21 | 702 |
| as built, all on 8 cores | 148 | 541 | 106 | 16 | 1,198 |
| lookups with no quorum round (stale; not kept) | 230 | 453 | 160 | 16 | 1,137 |
| the same on 4 cores | 138 | 368 | 90 | 10 | 1,618 |

The aim allows 500 in all. Most of the time is threads waking each other: in the first row the kernel's two
steps alone take 529, and a stale stat that takes 25 in a tight loop takes 453 here. Raising the priority
changed nothing (650). Separate processes and a writer in C gave 427 to 547.

| option | verdict |
|---|---|
| No gap between quorum rounds that serve few readers | Chosen (0d319f2). A lone stat went from 1.5 ms to 0.2 or 0.3, which every path gains by. One directory went from 560-590 to 870-1,320 in one sitting, and by a fifth in the table. |
| A flag for lookups with no round | Measured above. It gives up freshness and still misses. |
| Say "not found" unasked, and let the close find out | Not built. A lookup does not say that a create will follow, so `stat` would be stale. |
| Learn that from `/proc/TID/syscall` | Not built. It needs the right to trace the caller, and the create would still miss a fresh symlink or directory. |
| Use a round begun while the thread waited for the lock | Not built. Its last request may be of an earlier system call, and one that starts from an `O_PATH` descriptor gives no sign. |
| A lease on the directory | Not built. Safety would rest on a clock. |

So the aim is missed in one directory. Each mount has its own lock, as each directory has.

## Large files

Chunks are uploaded while the file is still being written, and again if they change. The writer is one
thread, so at the store's 860 MiB/s it has 1.2 ms for each MiB. It took 1.29 in the kernel, which copies into
its page cache, and 0.36 in the write to the spool (0.69 if that is on tmpfs).

| 2 GiB written and closed, MiB/s | spool and store on | write-only | read-write | 16 PUTs straight | write-only; aim: 80% |
|---|---|---|---|---|---|
| through the page cache (f65eb26) | disk | | 682 | 893 | |
| past it (742fc77), at 1cd9a0f | disk | 756 | 639 | 850 | 89% |
| the same, at db988ce | tmpfs | 608; 622; 609 | 497; 454; 466 | 842; 872; 887 | 69 to 72% |
| and one write to the spool in the background (2e5cce8) | tmpfs | 710; 725; 655 | 636; 614; 589 | 867; 901; 851 | 77 to 82% |
| the same | disk | 343; 587; 409 | 643; 277; 358 | 838; 835; 882 | **41 to 70%** |
| the same, later | disk | 807; 569 | 695; 335 | 874; 892 | 92%, **64%** |
| db988ce, between those two | disk | 308 | 528 | 859 | 36% |

**On the disk the aim is met in some runs only**, and the spread is wider than what the designs differ by. On tmpfs
the runs agree, so the spread comes from the disk's side. It is not its plain speed: `dd` wrote 4.6 to 5.6 GB/s just before each of the last three.
The likely reason, not shown, is that the spool waits for the file system while the fake store, and other work, sync to it.

Bypassing the cache takes the kernel's share to 0.81 ms. It had been left out once, since readers could keep stale
pages. Now only a write-only handle does it, on a file that nobody has opened otherwise, and if somebody then does, each write drops the
pages under it. Linux 6.18 does that itself, so the test of it passes there either way. A handle that may read
keeps the cache, for `mmap` and read-ahead, and **misses the aim**. The kernel's passthrough was not tried:
the mount would not see the writes, and so could send nothing before the close.

| 2 GiB read, MiB/s, at 2e5cce8 | mount | store | aim: 80% |
|---|---|---|---|
| against 9 GETs at a time handed on in order | 480; 469; 492 | 511; 516; 506 | 91 to 97% |
| against 9 GETs at a time in any order | the same | 579; 585; 577 | 80 to 85% |

Reads were at 306 and 381 MiB/s before the kernel's read-ahead was widened (3d3032f).

A mount peaked at 236 MiB of memory writing 4 GiB (1cd9a0f; 450 before e71d264 took out a copy of each chunk).
At 3d3032f it peaked at 315 MiB reading, and listed 2 million entries in 4.0 s and 61 MiB.

JuiceFS is not beside these figures. At its own commit a6a0299bd it could not be built: two of the modules that it needs,
juicedata/go-fuse and juicedata/extsort, were not to be had.

## Wrong guesses

- That the quorum round was all that held one directory back. Without it the rate rises by half.
- That the kernel takes the set-id bits off a file on any write. Past its cache it only asks us to (1cd9a0f).
- That the release of a file follows its close at once. It is asynchronous. A file whose close had failed
  stayed visible until then, and a quick reopen could overwrite a file without trashing it (ce78bec).
- That a lookup in a directory which has gone can say `ENOENT`. After a restore the path exists throughout.
  It says `ESTALE`, and the kernel walks the path again (ce78bec).
