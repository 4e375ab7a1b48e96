# Older kernels

**The problem.** Every run had been on Linux 6.18 or 7.3, and labs have 5.14, 5.15 and 6.8. On Debian's 6.1 under QEMU, three things failed that pass on 7.3:

| on 6.1 | how often |
|---|---|
| A user's task deadlocked when it wrote in a directory that existed. Renames on the spool's disk then hung too. | always |
| One `stat` that met `--timeout` removed a read-only bind, and `rm` then took the raw data. | always |
| `mmap` gave `ENODEV`: of a file that had just been closed, for `numpy.load` after `numpy.save`, for LMDB, and for SQLite's WAL. | 10 of 10, 6 of 20, always, always |

The kernel's source was read at 6.1.197, 6.12.124, and two trees from 2025. That of 5.14, 5.15, 6.8 and 7.3 was not.

## The deadlock

To copy a directory up, overlayfs locks the upper layer and then opens the lower directory, from Linux 5.15 on. Our handler of OPENDIR looked into the upper layer.
The hook moved to READDIR, which overlayfs never sends with that layer locked. A copy-up can also send LOOKUP, GETATTR, the requests for extended attributes, OPEN, IOCTL, READ, READLINK and the releases.
None of those uses a path on the spool's disk: a task's pinned mount has no spool and no disk cache. `.ci/kernel-checks/tasks` has a file, a directory and a symlink copied up.

## A failed lookup

`fuse_dentry_revalidate` drops a name on any error but `ENOMEM` and `EINTR`, and `d_invalidate` then detaches all mounts beneath it, in every namespace. `EINTR` was exempted only by a later patch.
All four sources do this. 7.3 kept the binds in the same trial, and we do not know why, so the rule below holds on every kernel.

| option | verdict |
|---|---|
| Answer with the node that the kernel has. | A stale answer. After `chdir` or `O_PATH` no later request comes that could fail instead. |
| `EINTR`. | Unsafe without the patch, and Go and Python repeat the call, so `--timeout` would never end it. |
| `ENOMEM` for every known directory. | Simple and safe, but nearly every timeout would read "Cannot allocate memory", against P50. |
| Wait, whatever `--timeout` says. | No answer for a token that has ended. |
| **`ENOMEM` only where something is mounted at or beneath the name.** | Chosen. It reads the tables of mounts in `/proc`, only after a lookup of a known name has failed. Lookups that fail together share one search. |

## Mappings

Before 6.6 a handle with `FOPEN_DIRECT_IO` cannot be mapped shared, and an open does not say whether its program will map it.

| option | verdict |
|---|---|
| Require 6.6. | Shuts out RHEL 9 and Ubuntu 22.04. |
| Have a read-only open wait for the finish of a file that was just closed. | Mends `numpy.load` alone, and not a reader beside a live writer, as LMDB has. |
| A flag that lets writers use the page cache. | The default would stay broken. |
| The kernel's write-back cache. | It sends whole pages, so two mounts would undo each other's bytes. |
| The page cache for every handle. | Linux cuts an append at the first page that it has not read, so P45 would rest on a clock. |
| **The write-through cache for each handle that may read, unless it was opened to append.** | Chosen, where the kernel does not offer `DIRECT_IO_ALLOW_MMAP`. A WRITE still has exactly the program's bytes. |

Three things in that were not obvious.

**A page can be read again while its write is on its way.** The kernel copies the write into the page, and unlocks that before it sends the WRITE. Any `stat` that sees a new mtime drops the page, and a reader then fetches the old bytes.
So the mount must drop the page before it answers, as after a direct write. A test shows the stale page on 6.1; on 7.3 it does not arise.

**But that page may be locked by the very write,** if the kernel had not read it, and the request does not say so. To drop it then waits for good.

| option | verdict |
|---|---|
| Drop it after the answer. | A reader sees old bytes for a moment, and zeros at the end of a growing file. |
| Ask for the page's bytes with `NOTIFY_RETRIEVE`, and compare. | It shows nothing beyond the kernel's size of the file, which is where a growing file is written. |
| Wait for some time. | Slow if the time is long, and wrong on a busy machine if it is short. |
| Drop it from another thread, and stop waiting once that sleeps with no READ or write-back left to wake it. | It passed every test, and then a stress on overloaded cores saw an old byte through a mapping. The thread also sleeps behind a program that has the page locked and no processor. |
| That, and stop only if no page differs from the write, by `NOTIFY_RETRIEVE`. | The stress failed again. Probably the page's READ had been answered and its reader had not run yet: newer kernels do not show such a page. |
| **Both, and stop only once no thread that has read the node since the last write is runnable,** unless it has had 20 ms of processor since. | Chosen. It is needed only if a page in the write's range has been read since the last write. |

That is still an inference, and not a proof. So until the page has really been dropped, its write-backs leave out the write's bytes, and a wrong inference cannot undo the write.
The stress has one process write, one store to the same pages and `stat`, and one read. On 7.3 with the capability off, on four cores that three virtual machines shared, no byte of 1.1 million writes was lost.
But 14 times the writer's own mapping still had the old byte just after its `pwrite`, and the new one 50 ms later. We have not found why: it was not that readers were awaited by the clock at first. On 6.1 that was not seen in 6,000 writes. Only the nightly run fails for it.

**An append in two parts needs a guard against writes too,** and not only against saves. Linux keeps other writes out only on the same inode, and a file can have two.

**Readers through the cache trust the kernel's size.** The mount's whole suite was run with the capability switched off (`-without-direct-maps`). It found that a size stayed old after a save in doubt had been resolved,
which cut such readers short. The first guess, a race with the notification of the size, was wrong: `stat` was wrong there on every kernel, and direct reads had hidden it.

Microseconds for each step through one `O_RDWR` descriptor, on 7.3 with the capability on and off, in three alternating runs on four busy cores:

| step | direct | through the cache |
|---|---|---|
| write 100 bytes | 33, 23, 18 | 22, 19, 19 |
| write 1 MiB | 4,835, 4,220, 3,971 | 3,693, 3,060, 2,900 |
| read 100 bytes at random | 28, 19, 18 | 45, 22, 27 |
| read 100 bytes, and write them | 52, 34, 46 | 179, 125, 100 |
| read 100 bytes, and write elsewhere | 78, 33, 47 | 100, 140, 101 |

## The oldest kernel

5.10 is the oldest that we can run, and the first with overlayfs's `volatile`. Overlayfs works in a user namespace from 5.11. Neither is announced, so these two refusals go by the version.
RHEL 8's 4.18 has many later changes to FUSE and might serve a mount, but nothing here can show that, so it is refused.

## CI

`.ci/on-kernel` finds a release's kernel through Debian's meta-package, so no ABI number goes out of date. The guest uses the host's `/usr` over 9p, so there is no image to build.
The checks wait for events and not for times: lookups are made to fail by a revoked token, and not by a timeout.
