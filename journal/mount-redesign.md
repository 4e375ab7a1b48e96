# Writing the mount again

## The problem

At 0fba283 the mount had 7,562 lines, had been through some 200 fixes, and still had 20 of the project's 27 known issues. Nearly all of them came from three guesses.

| the mount had to know | it guessed by | which failed |
|---|---|---|
| where an open file or working directory is now | searching the history for moves | with a short history, a commit in doubt, or two moves in one call |
| whether a close is the last | reading other processes' descriptors in `/proc` | in another PID namespace, without root, through sockets and `io_uring` |
| which path a lookup belongs to, to make one request and not twelve | reading the caller's registers and memory | for the same callers, who then needed `--cache` and its stale answers |

So it behaved worst where clusters run it. Each guess is now a question with an exact answer: entries have ids, writers have names, and directories are leased.
This entry is about what the mount makes of them. [release-finishes.md](release-finishes.md) is about closes.

## What FUSE allows

These are from prototypes over memory, on Linux 7.3 and four cores of a busy machine, with a path of depth 12. Trust the ratios.

| the kernel keeps | round trips | one `stat` | a second, 16 threads |
|---|---|---|---|
| nothing | 12 | 700 to 1,230 µs | 14,000 to 15,000 |
| nothing, and checks permissions | 24 | 1,400 to 2,000 µs | 6,600 to 7,500 |
| directories' names | 1 | 69 to 74 µs | 164,000 to 192,000 |
| everything | 0 | 2.4 µs | 1.4 to 1.7 million |

The kernel starts a name's timeout when the asking thread next runs, so no lease can bound it: callers that were preempted got 108 stale answers in 125 moves, and none
with timeouts of zero. A live mount therefore takes the first row, and a pinned one the last. Two other ways out were tried in the prototype. Dropping all names with
`FUSE_NOTIFY_INC_EPOCH` took 8 to 22 µs, but unmounted a file system that was mounted inside. Dropping one name blocked for 1.9 s behind a slow `mkdir`.

Linux holds a directory's lock during a create, so with 45 ms commits 64 threads make 22 files a second in one directory. The old mount made 1,370, since a plain create committed nothing.
That was given up knowingly: a log that had just been opened was missing on other machines, and files without an entry were behind the worst of the old code.

## What one kernel inode stands for

| option | verdict |
|---|---|
| One inode for each id, with its pages dropped on a change | A reader's bytes change under it, and so do a running program's. |
| One for each open | Readers of one reference genome no longer share its pages. |
| One for each id and content, under any name | Linux does nothing for a rename between two names of one inode. Two machines race to rename `job` to `job.claimed`; the loser looks up `job`, then `job.claimed`, finds one inode, and reports success. And moving a directory's inode in the kernel's tree fails with `ESTALE` while any other rename holds the mount's lock. |
| One for each id, content and name | Chosen. All of a file's inodes have one `st_ino`, and share one open file and one set of locks, so a second inode does no harm. |

The middle two were argued from the kernel's source, and not built.

"The same content" has to be exact, also for a save's answer, which describes the file in the middle of a version. The stamp `changed` is not: another client's patch can follow in the
same version. So an entry has a *generation*, which rises whenever bytes that it had are changed. The id, generation and size name the bytes. The same generation with a larger size means
that the file was only appended to, which is all that `tail -f` needs, and replaced the last search of the history.

A lock must bring an old descriptor up to date, and so changes the pages of all readers of its inode. The old mount failed those readers' next reads, and searched `/proc` for mappings, which it could
not fail. Now handles are counted, and the lock is refused. No reader can be given a mix any more. The price is that a process which holds two old descriptors, and locks through one, is in its own way.

## Two places where the rules bend

**`ESTALE` from a create.** The aim was never to use `ESTALE` to make the kernel try again, since it does so only once. But if another client takes a name between the kernel's lookup and its
CREATE, the kernel checks no permissions on what the mount hands back. The mount opens the winner itself if the request's user and group settle the matter. For a symlink, or if it
depends on the caller's other groups, it gives `ESTALE`. Refusing would break `>>` to a group's shared log.

**A directory's times under `--allow-other`.** The GETATTR that checks a directory's permissions is the same request as that of `stat`. Answering both from a server is a request for each element of every path.
Nothing was found that tells them apart: `FUSE_STATX` comes only if a birth time is wanted, no notification expires just the times of a directory, and checking permissions in the mount
needs the caller's groups. So the lease answers, and the times are renewed each second, and after the mount's own changes. `--no-leases` is exact, at 12 requests or more for such a path.

## Unlinks ask afterwards

UNLINK names no inode, and another client may have swapped the name since the kernel's lookup. Taking the wrong open file for the victim could drop its bytes as a scratch file's.
The first draft guarded the removal by id, and repeated it without the guard if that failed. Asking a server afterwards whether the open file is gone is shorter, never costs a second commit, and costs
nothing if the victim is not open.

## A link that can be written afterwards

A clone that `link` made refuses writes, which could not reach its source. Clearing that mark when the same mount unlinks the source would miss a source that is removed elsewhere, or later.
So the mark holds the source's Ref, and an open for writing asks whether that still exists.
