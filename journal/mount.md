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

Each element of a path costs a quorum round. Two ways to save them were dropped unbuilt, as they can be stale:

- Let the kernel cache directories, and check the whole path on the last element. But the kernel refuses
  by type without asking: creating a file where another mount has just removed a directory gives `EISDIR`.
- Let one round serve a thread's whole walk. FUSE does not say where one system call ends.

`--cache` is there for those who want it. A file's attributes need no round of their own: the file was
either just looked up, or is open.

## Figures

`go test ./internal/mount -run '^$' -bench . -benchtime 1x`: three servers and the `hostile` store in the
test's process. The 32-core machine was shared, at a load average of 60 to 200, so a quorum round took
about 2 ms. None of these has been measured on a quiet machine. Each number is one run (7932f10 to 3d3032f).

| 1,000-byte files | files/s | aim: 2,000 |
|---|---|---|
| 256 threads, 256 directories | 3,282; 2,563; 3,398 | met |
| the same at depth 12 | 2,038; 1,752; 1,528 | missed in two runs of three |
| at depth 12 with `--cache 1s` | 2,972; 3,273 | met |
| 256 threads, one directory | 430; 476; 437 | **missed** |
| one thread | 26; 22 | one commit a file, which a test counts |

One directory is slow because Linux holds its lock over the lookup before each create. The rate is one
over the time of a round, whatever the mount does, short of answering "not found" without asking.

| 2 GiB, in MiB/s, at 3d3032f | mount | store | aim: 80% |
|---|---|---|---|
| read, against 9 GETs at a time handed on in order | 432; 427; 424 | 528; 504; 512 | 82 to 85% |
| read, against 9 GETs at a time in any order | the same | 580; 588; 587 | 72 to 75% |
| write and close, against 16 PUTs at a time | 472; 250; 256 | 664; 749; 828 | **31 to 71%** |

Chunks are uploaded while the file is still being written, and again if they change. What limits a write
is the one thread that fills the spool: 5.5 s for 2 GiB in a profile. On that machine `dd` to the local
disk gave anything from 0.3 to 3.6 GB/s. Bypassing the page cache gave 335 to 571 MB/s against 210 to 500,
in four alternating runs. It was left out, since readers of the same file could then keep stale pages.
Reads were at 306 and 381 MiB/s before the kernel's read-ahead was widened (3d3032f).

A mount peaked at 450 MiB of memory writing files of 2 GiB, and at 315 MiB reading them. It listed
2 million entries in 4.0 s and 61 MiB.

JuiceFS is not beside these figures. At a6a0299bd it could not be built: two of the modules that it needs,
juicedata/go-fuse and juicedata/extsort, were not to be had.

## Wrong guesses

- That the release of a file follows its close at once. It is asynchronous. A file whose close had failed
  stayed visible until then, and a quick reopen could overwrite a file without trashing it (ce78bec).
- That a lookup in a directory which has gone can say `ENOENT`. After a restore the path exists throughout.
  It says `ESTALE`, and the kernel walks the path again (ce78bec).
