# The mount: one request for a system call

**The problem.** Linux looks a path up one element at a time, and each element was a linearizable read: 13 for a `stat` at depth 12.
The rule to keep is that no call ever gives a stale success or a stale `ENOENT`, with default flags.

All figures are single runs on the `hostile` store, on 32 cores shared with other work at a load average of 50 to 200.
The counts of requests repeat. The seconds are several times those of a quiet machine, and only those taken side by side compare.

## Paths

| option | verdict |
|---|---|
| Let the kernel keep directories. The last lookup proves the whole path, and `ESTALE` makes the kernel walk again. | Argued, not built. Some calls that end at a directory send the mount nothing: `open` with `O_PATH`, the `readlink` by which `realpath` tests an element, and `dir/..`. Each would be a stale success. And `fstat` looks like `stat` to the mount, but the kernel does not repeat it after `ESTALE`. |
| The same, with invalidations pushed from a watch | Argued. That makes a stale success rare, not impossible. |
| Let one read serve a thread's lookups while each is in the directory that the last returned | Argued. A call that starts from a descriptor looks just like the continuation of the call before it. |
| Read the call and its path from the thread, ask for all elements at once, and check at each step that the thread is still in that call | Chosen (f0cf4e7). |

So the kernel still remembers nothing, and still asks the mount about each element. Only the servers are spared. A `stat` at depth 12 went from 13.0 requests to 1.03.
An `open` to read brings a small file's bytes in the same request (74f0a53), and that of a large file takes a second one.

The registers are in `/proc/TID/syscall`, and the path is read with `process_vm_readv`. [mount.md](mount.md) had dismissed this because it needs the right to trace
the caller. But where that is lacking, the mount only falls back to a request for each element.

**What the check cannot tell.** The path is a guess, and a symlink can make it run on past the call's real end. That remainder could serve a later call only if
that call is the thread's very next lookup, has the same registers and the same path, and yet starts in the directory at which the first one ended. That case was
real, and [has been mended](bugs/a-wrong-guess-answered-the-next-call.md).

**That the tests can fail.** With the check of the call removed, `TestAWrongGuessDoesNotServeTheNextCall` gets a stale `ENOENT`. With the kernel keeping
directories for a second, `syscalls.CheckFreshness` gets a stale success. `coppice torture` runs that check on two mounts, under its faults: 40 s of seed 1 finished 14 of them, with no violation.

## Everyday work

Before is 4a0cee3. After is f0cf4e7 in an earlier form with the same lookups, and includes the new read path. Both ran at the same time, with a source tree of
200 files, a large file of 32 MB and 50 jobs. `import2` imports numpy and pandas a second time. Writes wait for the store as they did.

| task | seconds before | after | reads before | after |
|---|---|---|---|---|
| untar | 18.24 | 17.12 | 949 | 264 |
| grep_r | 0.93 | 0.86 | 492 | 267 |
| ls_lR | 1.58 | 1.11 | 1,787 | 490 |
| rmrf | 8.68 | 9.01 | 314 | 301 |
| git_clone | 27.81 | 24.27 | 4,186 | 1,142 |
| git_status | 1.80 | 1.08 | 1,024 | 371 |
| git_status2 | 1.79 | 1.00 | 984 | 355 |
| git_checkout | 16.31 | 13.81 | 2,238 | 758 |
| git_commit | 5.03 | 3.57 | 1,596 | 549 |
| make_j | 8.23 | 7.51 | 1,911 | 1,301 |
| venv | over 200 | 192.45 | 64,562 | 16,232 |
| pyinstall | 17.32 | 15.19 | 7,337 | 6,666 |
| import1 | 22.95 | 8.75 | 11,103 | 2,242 |
| import2 | 20.68 | 8.08 | 11,103 | 2,190 |
| sqlite | 58.72 | 55.07 | 2,003 | 1,384 |
| append | 8.42 | 8.37 | 208 | 206 |
| redirect | 3.21 | 3.27 | 7 | 6 |
| write_big | 0.47 | 0.43 | 6 | 5 |
| read_other | 9.74 | 6.85 | 12 | 25 |
| read_again | 0.06 | 0.07 | 8 | 6 |
| fsync_append | 0.24 | 0.26 | 5 | 4 |
| bam_write | 0.94 | 1.32 | 13 | 31 |
| bam_regions | 14.03 | 12.84 | 86 | 56 |
| writers64 | 1.76 | 1.04 | 1,327 | 667 |
| ls_l_flat | 5.41 | 2.93 | 2,574 | 1,292 |
| publish64 | 24.99 | 25.43 | 3,143 | 2,019 |
| stat12 | 22.89 | 5.54 | 13,041 | 1,028 |
| snake | 32.97 | 23.41 | 6,953 | 2,450 |
| tail_f | fails | fails | 20 | 16 |
| append_two | 9.80 | 10.59 | 924 | 613 |

## Listings

With default flags each `stat` must be fresh, so the kernel could keep nothing that a listing brings. With `--cache` or `--at`, listings now bring attributes
(`READDIRPLUS`), which last until the listing is as old as the cache allows.

| `ls -l` of 200,000 entries, at fc5f907 | seconds | reads |
|---|---|---|
| `--cache 60s` | 3.1 | 2 |
| `--at` | 3.7 | 2 |
| default flags; the aim is 60 s | **stopped at 240** | 129,609 by then |

`ls -l` makes two calls for each entry, one after the other, since it also asks for an extended attribute. The two mounts with attributes took about 170 MiB each,
so listings stop making nodes once a mount has 262,144.

## A lone writer

A client that waited for each answer also waited out the 15 ms cadence, if the store was faster than that.

| option | verdict |
|---|---|
| Commit at once whenever nothing is in flight | Argued. On a fast store a light load would cost nearly a PUT for each write. |
| The same, but only if the last commit held one write, and all that waits is the same client's next | Chosen (d3d50ce). |

In simulated time ten such writes take less than one cadence. On the `calm` store a `mkdir` went from 17.5 to 14.4 ms, on a machine too busy to show more.
`coppice bench lab --rate 850 --entries 50000 --large-run 5000 --duration 30s` made 130.9 metadata PUTs a second, against a limit of 132.

## The benchmark through mounts and S3

Their answers carry no version. So the checker takes the newest version known when a call began as a lower bound, and demands of each analyst's listing every
write that was acknowledged before the listing was asked for. A test has it catch a dropped file, an empty one, a skipped rename and a false `ENOENT`.

| `lab`, with 4 mounts or endpoints and 50,000 inputs | offered | answered | write p99 | read p99 | wrong |
|---|---|---|---|---|---|
| mount, before the change to lookups; 10 s | 1,000 | 999 | 135 | 48 | 0 |
| mount, with the committer killed; 30 s at a load average near 190 | 1,000 | 1,000 | 226 | 73 | 0 |
| mount; 20 s at a load average near 200 | 4,000 | **2,086** | | | 0 |
| S3; 10 s | 3,000 | 3,000 | 128 | 16 | 0 |

**The aims of 20,000 through mounts and 50,000 through S3 have not been tried,** for want of a quiet machine. In the third run the mounts together used two cores.
Of one mount's time, 18% went in reading its callers, and 31% in reading the kernel's requests and answering them.
