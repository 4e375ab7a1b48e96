# 4,000 mounts on one machine

## The problem

[Through 4,000 mounts](four-thousand-mounts.md) we missed 10,000 operations a second, while a few busy mounts on one machine held 20,000. Seeing the failure took a cluster, so nobody could work on it.
Two things make it, and one machine had neither. A thinly loaded mount meets mostly directories that it has never seen, and so makes about 5 reads in turn for an operation. And each read waits 3.5 round trips.
With no delay, 300 real mounts hold. With 4 ms, 500 miss, while the committer's loop is 8% busy.

The benchmark also lacked what the main job has: mounts that die, moves through mounts, and tasks that one machine sets up for another. And it could not see a stale directory.

## How to have 4,000 mounts

| option | |
|---|---|
| Real ones | At 35 MB each when idle, they need 140 GB. |
| SDK clients that imitate a mount's requests | They would not follow a change of the mount, which is what is to be measured. |
| **The mount's handlers, called directly** | Chosen: 0.1 MB each when idle. We call them ghosts. |

A first prototype lived inside package `mount`. It forgot each file after its call, took no locks, and knew nothing of `--allow-other`. Package `lab/ghost` uses only the interface that FUSE does. It also has the kernel's locks of directories, its GETATTR before each permission check, and its second lookup of a name that has changed.
It remembers at most 512 names, since each keeps a node of over 1 KiB alive in the mount.

The stories of one file share the constructor, `mount.StartHandlers`, but keep their own imitation of the kernel. Theirs holds RELEASEs back to provoke races, in one directory, so the two have little in common.

Real mounts and ghosts, run side by side at 5 operations a second each and 4 ms, once for each row:

| mounts | | reads an operation, real; ghost | polls | writes |
|---|---|---|---|---|
| 40 | | 4.61; 4.97 | 1.33; 1.43 | 1.32; 1.34 |
| 16 | | 5.71; 5.42 | 1.78; 1.69 | 1.32; 1.25 |
| 16 | | 5.18; 5.33 | 1.52; 1.49 | 1.17; 1.16 |
| 40 | `--allow-other` | 9.14; 9.56 | 2.01; 2.02 | 1.30; 1.32 |
| 16 | `--allow-other` | 9.08; 8.81 | 2.11; 1.97 | 1.28; 1.24 |
| 16 | `--allow-other` | 9.48; 9.39 | 2.10; 2.07 | 1.24; 1.25 |
| 40 | the same; 3 killed, 3 frozen, and the committer killed | 11.37; 11.61 | 2.08; 2.09 | 1.31; 1.33 |

They agree within 8%. After the first two pairs we suspected that ghosts make 0.4 reads too many, but other seeds differ the other way.
One more pair is left out: the machine stalled, and both answered 5% of their load.

## How to delay

| option | |
|---|---|
| `netem` on loopback | It needs root, and our kernel lacks it. |
| A wrapper round each connection, in the product | The prototype did that, by a switch in the environment. It puts a goroutine and a copy on the very paths that are measured. |
| A proxy with goroutines and Go's timers | Not built. An idle Go process wakes up to 1 ms late, which is half of the delay each way. |
| **A relay process for each server, with one thread and one queue** | Chosen. The product is as it is shipped, and the relays' time is reported apart. |

Of 1,000 pings through a relay of 4 ms on a busy machine, the least took 3.7 ms, the median 4.1, the 90th percentile 4.5 and the 99th 8.3.
A relay takes 6 to 7% of a core as long as anything is under way, since it looks every 0.2 ms. With 4,000 connections and 5,000 operations a second, five took 224 µs an operation, or 22% of a core each. That is a third of what the servers take, so leave room for it.
Connecting is not delayed, and a dead server's relay accepts a connection and then closes it, where the server's host would refuse it.

## Mounts that fail

A fault waits up to 2 s for its mount's next create, and strikes between the write and the close. Below one operation a second for each mount, most therefore strike with no file open; the report says how many had one.

- Any failure of a call on a killed mount counts as "outcome unknown", and a success stands. A frozen mount's answers are checked like any other.
- A close returns before its mount has finished the file. So a closed file may stay unfinished, with all its bytes, but only if its mount has died. So may a copy that is made while its mount is down. The audit [checks both, and reads those bytes](bugs/the-audit-read-a-file-that-it-had-excused.md).
- A step is left out of the figures if its own mount, or the head process's, was down at any time from when it was due. So is the backlog behind it.
- A real mount is stopped by SIGSTOP. A ghost has a gate on its calls and its connections, while its timers run on. So it is no test of what a pause does to the mount's own clocks; `lab/twins` is.
- No process is started while a real mount is frozen. The child would close an inherited file, and wait for that mount. So a replacement, or a killed committer, can come up to 10 s late.

## Stale directories

With recalls taken out, the benchmark used to count no wrong answer. Workers learn a run's new path from the analyst, and never go back to the old one. And a call that races with a move may rightly succeed, since a mount follows a directory.

So the analyst now leads one mount to a run three times before it moves it, or deletes it while in use. As soon as that is acknowledged, it asks this mount, and the last that wrote there, for the old path.
On four ghosts the planted bug `skip-recall` was caught in 6 runs of 6, each of 8 s. A stale mode or owner is not looked for.

## The baseline

These are single runs of 20 s, with 5 servers, `--rtt 4ms --entries 100000 --large-run 10000`, and 10 to 15 s of warm-up. The machine was overloaded by other work, so **trust the counts, and not the times.**
All but the one on 12 cores kept their data in memory, and had 4 cores. None held, and no answer was wrong.

| ghosts | rate | | reads an operation | polls | writes | read p99, ms | write p99 | µs of CPU: ghosts and load; servers |
|---|---|---|---|---|---|---|---|---|
| 500 | 2,500 | | 4.95 | 1.32 | 1.35 | 1,606 | 1,720 | 485; 616 |
| 500 | 2,500 | `--allow-other` | 9.14 | 2.10 | 1.36 | fell behind | | 667; 652 |
| 500 | 1,250 | | 5.60 | 1.78 | 1.47 | 754 | 799 | 656; 1,121 |
| 500 | 1,250 | `--allow-other` | 11.04 | 3.25 | 1.45 | 1,556 | 1,655 | 943; 1,243 |
| 4,000 | 5,000 | on 12 cores | 4.87 | 1.96 | 1.70 | 1,028 | 1,040 | 631; 640 |
| 4,000 | 1,000 | | 8.60 | 6.56 | 2.54 | 1,286 | 1,516 | 1,134; 1,589 |
| 4,000 | 1,000 | `--allow-other` | 15.10 | 9.18 | 2.38 | 1,270 | 1,368 | 1,179; 1,542 |
| 4,000 | 1,000 | the same, `--failing-mounts 1 --kill-committer` | 16.27 | 12.26 | 2.02 | fell behind | | 1,530; 1,691 |

- At 1,000 a second a ghost has made only 4 operations when the measuring begins, so those rows show cold mounts. The rows at 2,500 and 5,000 agree with the prototype's 4.77 and 4.99.
- `--allow-other` nearly doubles the reads.
- A ghost takes 100 to 105 KiB at the start. With the checker's memory it had 0.5 MiB after 44 operations, 1.0 MiB after 150 and 1.2 after 250. Ten minutes were not run.
- In a profile of 4,000 ghosts, the load and the checker took 2% of the process's time, and the imitation of the kernel 3%. The rest is the mounts, their sockets and the runtime.
- With real mounts and ghosts alike, dead and frozen mounts held up moves, clones and deletes for 3 to 5 s, and a version's name for 8 to 10 s. The target is 2 s at the p99.
- The slowest move through a mount took 0.2 to 0.9 s in these runs without faults, and 0.4 to 1.3 s with `--allow-other`.

The head process, the added analyst and its lookups all add work. So figures through mounts are not quite comparable with earlier ones.
