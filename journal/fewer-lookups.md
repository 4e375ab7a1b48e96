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
| | **The next request, within 1 ms, and with the same `/proc/TID/syscall`.** | Chosen. |
| It is held, and its times are a second old. | Renew all held directories twice a second. | Not built: with 256 each, 4,000 mounts would have servers look up 2 million a second. |
| | **Let them ride with other requests.** | Chosen. A request renews the aging directories above it. A walk that finds old times renews up to 32 beneath, so it pays once and not at each level. |
| It is held, and this mount has changed it. | Have the committer describe the parent too. | Not built: the committer is the next bottleneck. |
| | **Take the new entry's change time.** | Chosen. The committer gives an entry and its directory one time. A removal leaves no entry, and still costs a read. |

Equal registers do not prove one call, since a loop has them each time. So a lookup counts for one GETATTR only. A call that shows a directory's attributes, or passes through it, makes that one itself.
What is left is a call that ends at the lookup, such as a `mkdir` that finds the directory, and is followed within 1 ms by one with the same registers that starts from that directory by a descriptor or as its working directory.
That second call's permission is checked against a mode that is as old as the first call's answer. No `stat` shows it.
A loop that was written to meet this was let into a directory after 58 of 844 changes of its owner, and after none of 680 before this shortcut.

A worker of io_uring shows the same registers for all its calls. So an `OPENAT` with `O_PATH` and then a `STATX` showed the former owner after 71 of 560 changes. A thread with no program counter now always asks a server.

What a mount has changed is noted in the directory's node, which the kernel may forget. The next node then took the place's older times for up to a second.
So a new node counts as changed at the time of the latest change that was forgotten. A list by directory would spare a few more reads, but would need its own bound.

Where `/proc` hides the call, as from a mount in another PID namespace, each such GETATTR asks a server as before. Ghosts do not pay for the two looks at `/proc`.

| | reads an operation | polls |
|---|---|---|
| a plain mount | 5.14 | 1.33 |
| `--allow-other`, before | 8.94 | 2.02 |
| `--allow-other`, after | 5.44 | 1.22 |

The polls fell because a GETATTR had counted as the second lookup, at which a place is asked for.
