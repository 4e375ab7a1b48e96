# Fewer requests for a thinly loaded mount

## The problem

[Among 4,000 mounts](ghosts.md) an operation made about 5 reads in turn, and 9 to 15 under `--allow-other`, which is how labs mount.

Unless said otherwise, figures are from `bench lab --via ghost --frontends 200 --rate 1000 --workers 500 --rtt 4ms --large-run 10000 --warmup 20s --duration 15s`,
on four cores of a busy machine. Trust the counts, and not the times.

## Checks of permissions

Linux sends a GETATTR for each directory of each path, and [it is the same as that of `stat`](directories-in-the-kernel.md). It went to a server in three cases.

| case | option | verdict |
|---|---|---|
| The directory is not held, and has just been looked up. | Give the lookup's attributes a timeout. | No: the least is a jiffy, and it holds for every thread, so a mode could be stale. |
| | Take the thread's next request, within 1 ms, for the same call, as is done for files. | No: an open with `O_PATH` ends at its lookup, and an `fstat` may follow. |
| | Have the GETATTR bring the listing, and answer the next lookup from that. | Exact, since every lookup follows a GETATTR of its own call. Not built: it fails for large directories, and makes servers describe every file of small ones. |
| | The next request, within 1 ms, and with the same `/proc/TID/syscall`. | Built, and found to give stale answers: see below. |
| | **That, but only for the kernel's first lookup of the node, and not for a call that keeps it unchecked.** | Chosen. |
| It is held, and its times are a second old. | Renew all held directories twice a second. | Not built: with 256 each, 4,000 mounts would have servers look up 2 million a second. |
| | **Let them ride with other requests.** | Chosen. A request renews the aging directories above it. A walk that finds old times renews up to 32 beneath, so it pays once and not at each level. |
| It is held, and this mount has changed it. | Have the committer describe the parent too. | Not built: the committer is the next bottleneck. |
| | **Take the new entry's change time.** | Chosen. The committer gives an entry and its directory one time. A removal leaves no entry, and still costs a read. |

Equal registers do not prove one call, since a loop has them each time. A call may end at the lookup, and the next one start from that directory. We first took that for too rare to matter.
Loops that were written to meet it, while another mount changed the owner, showed otherwise. No pause was needed.

| stale answers, of changes | with no shortcut | by registers alone | now |
|---|---|---|---|
| `OPENAT` with `O_PATH` and then `STATX`, by io_uring, whose workers always show the same registers | 0 of 782 | 71 of 560 | 0 of 655 |
| an open with `O_PATH` of the working directory, and then of a name in it | 0 of 680 | 58 of 844 | 0 of 655 |
| the same with `readlink` | not run | 34 of 866 | 0 of 707 |

So a lookup counts only while it is the one that the kernel has of the node. No descriptor, working directory or bind can then be there, unless this very call leaves it.
A call that leaves one makes the GETATTR itself, and a lookup counts for only one. The exceptions do not count at all: `O_PATH`, `mount`, `pivot_root`, `name_to_handle_at`,
every call from number 424 on but `faccessat2`, and threads with no 64-bit stack, which are io_uring's workers and 32-bit programs.

That has a price. In one run each, with all else on this page, reads rose from 3.53 to 4.45 an operation and polls from 0.51 to 1.12.
The polls rose because such a GETATTR counted as the third lookup, which hurries a place. Now that it does not, they are 0.56, with 4.40 reads. The other figures here are from before this rule.

What a mount has changed is noted in the directory's node, which the kernel may forget. The next node then took the place's older times for up to a second.
So a new node counts as changed at the time of the latest change that was forgotten. A list by directory would spare a few more reads, but would need its own bound.

Where `/proc` hides the call, as from a mount in another PID namespace, each such GETATTR asks a server as before. Ghosts do not pay for the two looks at `/proc`.

| | reads an operation | polls |
|---|---|---|
| a plain mount | 5.14 | 1.33 |
| `--allow-other`, before | 8.94 | 2.02 |
| `--allow-other`, after | 5.44 | 1.22 |

The polls fell because a GETATTR had counted as the second lookup, at which a place is asked for.

## What each call asks

These are counts from a build that tallied every request, under `--allow-other`, with the checks above already spared. The writes did not change.

| call | share | reads before the changes below | after | writes |
|---|---|---|---|---|
| create, write, close | 40% | 3.5 | 2.3 | 3, of which 2 are awaited |
| `stat` of an input | 25% | 6.4 | 2.4 | |
| `stat` of another's newest file, or of an absent name | 22% | 6.1 | 5.3 | |
| rename | 6.5% | 6.0 | 4.0 | 1 |
| read of another's newest file | 4% | 8.8 | 8.4 | |
| `mkdir` | 3% | 6.2 | 4.4 | 1 |

Of an operation's 5.4 reads, 1.04 were of the last element, 1.52 of directories never seen at that path, 1.36 of new directories in a held subtree, 0.60 of directories seen once, 0.47 of directories that had been granted, and 0.27 for checks of permissions.

## Three changes

Each row adds to the one above, under `--allow-other`. The whole differs by 0.4 reads between runs, with the runs that analysts happen to move, so a change's own gain is read from the reads that it aims at.

| change | the reads that it aims at | all reads | polls |
|---|---|---|---|
| none | | 5.44, 5.37 | 1.22, 1.16 |
| **A granted place rides with the next request.** A grant covers only later reads, so on a busy tree each place had cost a third lookup. | 0.47 to 0.05 | 5.00 | 1.24 |
| **A write asks at once for its whole way.** Other places wait for the lease's next renewal, unless they are looked up a third time. A poll that cannot wait costs two, since the held one is given up. | 0.64 to 0.32 | 4.63 | 0.49 |
| **In a subtree a lookup brings whole levels beneath it,** up to 32 directories. They need no grant. | 1.33 to 0.33 | 3.48, 3.89 | 0.49, 0.56 |

A plain mount ends at 3.44 reads and 0.72 polls, in one run. So `--allow-other` still costs 0.3 reads more: 0.2 for the times of a path that was not used in the last second, and 0.1 for a second check, within one call, of a directory that is not held.
A request now brings about 3 more directories, and the CPU of ghosts and servers did not measurably fall.

30 real mounts under `--allow-other`, at 5 operations a second each, with the old and the new in turn. The first pair ran longer, and on a busier machine. Ghosts made 4.12 reads and 0.67 polls beside it.

| | reads | polls | read p99, ms | write p99 | a mount's µs of CPU |
|---|---|---|---|---|---|
| before | 8.94, 9.16, 9.17 | 2.16, 2.04, 2.02 | 410, 403, 403 | 598, 522, 541 | 3,916, 3,728, 3,644 |
| after | 3.99, 3.92, 3.90 | 0.73, 0.59, 0.58 | 178, 112, 111 | 309, 226, 229 | **4,364,** 2,867, 2,789 |

With 400 files on the `calm` store, in three pairs of runs, `tar -x` and `git clone` took the same time to within 2%. `git checkout` took 4.6 to 5.1 s, against 5.0 to 5.5, and `rm -r` 2.1 to 3.1 s, against 2.5 to 7.0.

## What is left

| reads | why they stay |
|---|---|
| 0.5 for the name that a create, `mkdir` or rename is about to take | A lookup does not say that a create will follow, so it must be answered truly. |
| 1.3 to 1.7 for directories never seen, in runs that are being written | A grant comes too late for a first walk. Answering from what came with the lookup above would rest a *name* on the guess that the call is the same. Outside subtrees only a promise to all mounts, as by [announcing moves](announcements-built.md), can remove these. |
| a lookup of a directory that this mount has just made | It is one read in 70 operations. Asking for it at once would have a quick rename or `rmdir` of it wait for a recall. |
