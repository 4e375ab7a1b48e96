# What a small file costs a mount

## The problem, and the roofline

At 16,000 operations a second through mounts, the servers got 1.57 writes for each operation, though only half of the operations write.
These are the requests for one file in the mount's root, with one thread (40 files each):

| | FUSE requests | server reads | server writes | of which the program waits for |
|---|---|---|---|---|
| create, write, close | 5 | 1 | 3 | 2 |
| the same, and a rename | 8 | 3 | 4 | 3 |
| `mkdir` | 2 | 1 | 1 | 1 |
| `echo x > f` | 6 | 1 | 3 | 2 |
| `cp -p` | 10 | 2 | 3 | 2 |
| `tar x` | 9 | 1 | 3 | 2 |
| a reader on another mount, just after the close | 5 | 2, and now 1 | 0 | 0 |

`fchmod`, `fchown` and `utimens` already rode with the save, and Linux decides the FUSE requests. Three changes of the entry are the least that the promises allow:
a create commits before it returns, a close saves before it returns, and Linux tells which close was the last only afterwards. So the roofline is two waited commits, 56 ms at 28 ms each.
What can be saved is all that the finish costs beyond its change.

Every figure here is from the `hostile` store, on 4 cores of a machine with a load of about 50. Trust the counts more than the times.

## Finishes in groups

A write names the finishes that it must follow, up to 64. A mount at 1,500 operations a second had 60 to 150 on their way, so each of its writes first waited a whole commit.

| option | verdict |
|---|---|
| The finish as one more operation of the next write | Not built. A refusal of that write, such as `EEXIST`, would lose it, and each write would touch two directories. |
| A range of sequences in place of a list | Not built. It mends the wait and saves no request. |
| An operation of its own, which skips the files that are gone | Not built. It would bypass the plan of a write, on which rights and recalls rest. |
| The finishes of a few milliseconds as one transaction | Chosen. |

A group gathers for 1 ms for each that is on its way. So an idle mount waits for nothing, and with commits of 100 ms a write follows at most about ten.
A plain finish also asks for no description of its file, which would be stored in the commit and the reply cache.

**The trap.** One removed file refuses the whole group, and a refusal lets the followers go, ahead of the other files' finishes. So that refusal is not recorded (`Write.tentative`).
The mount sends the finishes apart, and only then settles the group's sequence. A file that must go to the trash goes there afterwards, and holds up nobody.

| by itself, one run each | before | after |
|---|---|---|
| `bench lab`, 750 operations a second on each of two mounts: server writes an operation | 1.31 | 0.99 |
| 150 threads on one mount: files a second | 784 | 993 |
| the same: the mount's CPU for a file | 476 µs | 401 µs |

The bench runs saturated their cores. Their write p99 was 459 ms before and 553 ms after, and their p50 140 and 127 ms.
**The price** is that a busy mount's writes wait for the group that is gathering, by a few milliseconds.
Of the mount's CPU that is left, a quarter was system calls, a tenth the growth of workers' stacks, and a tenth the encoding of requests.

## A lone finish waits for company

One thread took 73 ms a file, and not 56. Its finish got a commit to itself, and the next create came just too late for that, and waited out the cadence of 15 ms.
The committer now holds a finish for up to 5 ms while nothing else is queued. Holding it in the mount would not do: the two writes would still arrive one after the other, and the first wakes the committer.

| `tar x` of 200 files, alternately | runs |
|---|---|
| before | 16.2, 14.7, 16.6 s |
| after | 12.8, 12.1, 12.8 s |

The roofline is 11.5 s. The price is up to 5 ms for whoever asks about that file while the tree is otherwise idle.

## Creates outside the directory's lock

Under `--allow-other` the kernel checks a new file's permissions after it has unlocked the directory, by a GETATTR. That request now commits the create.

| | before | after |
|---|---|---|
| 64 threads make 640 files in one directory | 29.5 s | 2.7 s |
| 64 threads publish 256 files by a rename between directories | 21.0 s | 11.9 s |

"Before" is 3fa817b8 without `--allow-other`. The renames still take turns, under a lock of the kernel's.
A plain `open` that loses its name to another client is told `ESTALE`, and the kernel walks the path again. To bind it to the winner's file would have meant checking permissions and following symlinks in the mount.
The kernel repeats only once, so for a minute afterwards that directory's plain creates commit at once. A lookup of the name waits for the create, or the mount would have two open files for one entry.

### Why a default mount still takes turns

Without `default_permissions`, Linux sends nothing between the answer to a CREATE and the return of the `open`. So there is no later request that could commit, or fail.

| 64 threads, with `O_EXCL`, on the `hostile` store | files a second | a `stat` at depth 12, ms; one run |
|---|---|---|
| default flags | 40, 42, 41 | 0.9 |
| `--allow-other` | 588, 587, 633 | 0.5 |
| default flags, but with `default_permissions` and creates as above | 521, 459, 466 | 9.1 |

| option | why not |
|---|---|
| `default_permissions` on every mount | Tried, in two lines. The kernel asks about every directory of every path, just as for `stat`. That costs a read each, or makes directories' times stale, which a default mount must not. It would also keep the mount's user from entries that another number owns. |
| Refuse CREATE for good, so that the kernel sends MKNOD and then, unlocked, OPEN | Argued. Only `/proc` tells that MKNOD from a real one, or shows `O_EXCL`. Where it does not, the file would appear empty and finished before its writer opens it. |
| Answer the LOOKUP of an `open` with `O_CREAT` by a stand-in, and commit at its OPEN | Argued. It cannot serve `O_EXCL`, which `cp`, `tar` and `mkstemp` use. Inotify would tell of no create. And that a lookup is a path's last is a guess, which a symlink makes wrong. |

So a machine whose threads create in one directory should mount with `--allow-other`. **A default mount misses the aim of 350 a second.**

## Asking fewer mounts

The `stat` of a directory asked every mount with a file open beneath it, in case its version would be used to read them. It now does so for up to 16 files, and beyond that only if the caller says that it will.
Asking never would be simpler, but `stat` and then `rm -r --seen` just after a job would fail by chance.

That was later turned round. It broke P38 for a program written to the earlier documents, and only under load: with 17 files open, `Stat` and then `At(info.Version)` could find a closed file unfinished.
A `Stat` now always asks, also about the directories on the way to another path. The callers that gained by not asking say `Shallow`: every S3 request but a listing, `put`, restores, and the Python package's check of a parent.
A mount never asked. `TestOnlyAShallowStatOfABusyDirectoryAsksNoMount` failed before.

A listing of the trash still asks every mount that has files open, and shows what that costs. These are whole commands, beside `bench lab` on 48 mounts at 12,000 operations a second, which overloaded the machine (write p50 186 ms):

| 25 of each | median | longest |
|---|---|---|
| `stat` of a missing name | 112 ms | 204 ms |
| `stat /` | 126 ms | 267 ms |
| `trash list` | 269 ms | 1,051 ms |

So asking everybody costs about one commit, as naming a version does. In simulated time 4,000 idle mounts answer in 2 ms, with two messages each; that was not measured on real ones.
I found no exact way to ask fewer. A file can be removed long before its writer's RELEASE, unknown to that mount, and only a search of the whole trash leads to that writer.
In the same run the analysts' slowest move took 272 ms, delete 501, clone 397 and name 703.

## Smaller changes, counted and not timed

- A lookup brings the bytes of an unfinished file of up to 4 KiB, which saves a reader on another mount one request.
- A client that has written in the last 0.4 s sends no renewal, which is 2,500 writes a second for 4,000 busy mounts.
- A lease counted as idle if no file was open at five renewals in a row, however many were in between. The next create then waited a commit for a new one.

## Everyday work

These are single runs with default flags, of 3fa817b8 at a load of about 50, and of all this at a load of up to 200. The second also has racing copies and leases on subtrees.

| seconds | before | after |
|---|---|---|
| `tar x` of 200 files | 16.0 | 13.4 |
| `git clone`; `checkout`; `commit` | 20.7; 12.4; 2.7 | 16.2; 8.6; 3.6 |
| 100 SQLite transactions | 55.3 | 30.7 |
| 200 times `echo >>` | 12.3 | 12.4 |
| 64 threads in one directory | 29.5 | 26.4 |
| Snakemake, 40 jobs | 15.5 | 20.8 |
| `python -m venv` | 179 | 274 |
| the same again, both at once on the same cores | 209 | 187 |

The venv is the worst row, and stays so. It makes 1,476 files, 718 renames and 180 directories one after another, which is 3,850 waited commits, or 108 s at the least.
The rest was not traced. A rename cannot share a commit with its file's finish, since a version must show what each write left. The remedies are `coppice run` and `--ack replicated`.
