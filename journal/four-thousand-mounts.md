# Four thousand mounts

**The question.** One machine of 32 cores runs out of processors at about 20,000 operations a second through 25 mounts, so it cannot say what the lab's 4,000 mounts do to the servers.
Do they hold 100,000 a second for ten minutes, and if not, what stops them? Do answers stay right, and locks held, when the committer dies, a tenth of the mounts is cut off, and all servers restart?
And how long do 4,000 starts of Python from one environment take? A few machines first say how many mounts one machine carries.

**The answers.** 100,000 was missed by far: with that on offer, about 30,000 are answered. No rate that was tried *held*: 10,000 for ten minutes had a write p99 of 367 ms.
The faults cost no mount in reach a right answer, a call or a lock. Python's starts took 20 times as long as from local disks, and 2.5 times when repeated; the aim was twice.
One bug turned up, a collapse under overload.

## How

Virtual machines of 8 cores, with TLS, one token, `--history 30s --trash 30s`, and the `hostile` store. The store had one machine, and from run 4 on three of 4 cores that shared its keys by hash.
Traffic went through tunnels that took 1 to 2 cores of each busy machine, and a round trip under load took 2 to 15 ms. The hosts took up to half the processor time of some machines, and of other ones each minute.
So the latencies are only a guide, and **each run was made once.**

Every mount had default flags and a cache of its own; one on each machine also served metrics. An idle one has 35 MB resident, and takes 2 to 3 ms of processor time a second. 4,000 were mounted within 5 s. Each machine ran

    coppice bench lab --via mount --mounted DIR,DIR,... --share I/N --seed S --rate R --workers W --warmup 60s --duration 10m

with a worker for every 4 operations a second in runs 1 to 3, and for every 2 after that, since an operation took nearly as long as a worker's 250 ms. Runs 1 to 3 had 20 s of warm-up, 4 and 5 had 40, and 8 had 50.
All shares but the first four had `--large-run 10000`, so that loading would not take minutes. Each share has its own runs and analysts: 25 shares move 25 runs a second, but a run is busy on the mounts of one machine only.
The audits went through servers that had taken the load. A percentile here is that of the median share, in ms.

| run | machines × mounts | servers | offered | for | answered | write p50 | write p99 | read p99 | |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 3 × 125 | 3 | 9,375 | 60 s | all | 143 | 458 | 346 | The mounts' machines were nearly full, at 2.2 ms an operation. |
| 2 | 3 × 125 | 3 | 24,000 | 20 s | 14,500 | | | | They were full. |
| 3 | 20 × 200 | 6 | 20,000 | 220 s | 16,500 | 250 | 10,000 | 10,000 | With faults; the latencies are from before them. Every share named versions (e8559929). |
| 4 | 40 × 100 | 18 | 100,000 | 30 s | **7,000** | | | | The collapse (8c9f64ee). A few calls failed. It was ended before its audit. |
| 5 | 40 × 100 | 18 | 100,000 | 30 s | **25,000 to 35,000** | | | | After the mend (ab2e35a3). |
| 6 | 25 × 160 | 18 | 20,000 | 10 min | 19,996 | 168 | 12,800 | 12,500 | With faults (7c710336). Between them a second's p99s were about 390 and 280. |
| 7 | 25 × 160 | 18 | 10,000 | 10 min | all | 118 | 367 | 274 | No fault (b34bac44). 3.7% took over 250 ms. 35 collections ran, and garbage was level. |
| 8 | 25 × 160 | 18 | 20,000 | 30 s | all | 138 | 510 | 455 | No fault (b34bac44). |

## The collapse

In run 4 the rate fell from 70,000 to 5,000 within 20 s, and stayed there, with most cores idle. Each second the committer applied 15,000 writes, and set aside about four for each that it applied.

A mount's writes follow the finishes of the files that it has closed ([cheap-closes.md](cheap-closes.md)). One that came before its finish went back to the *front* of the queue 5 ms later, for up to a second.
The full queue shed finishes like any other write, and a refused group needs a second trip through it. Each late finish so left a dozen writes circling, and a batch has room for about 2,000. The batches were made of them, and the finishes waited behind.
25 mounts had never had so many finishes late at once.

Such a write now rests until the one that it follows is answered, and finishes may exceed the queue's limit by a quarter. In about a minute of load, 12,000 writes were then set aside, where 3.3 million had been.
The two changes were measured only together.

## What stands in the way

- **The committer.** In run 5 its loop was 98% busy at 35,000 writes a second. An operation made 1.3 to 1.4 writes, and not the 0.95 of one machine: a mount that closes a few files a second sends each finish alone.
  So 100,000 would take 130,000 writes a second, and such a machine reached 107,000 of the SDK's cheaper ones. To hold a finish back for company would delay that mount's next write, or a reader elsewhere; it was not tried.
- **Polls.** They were 22,000 a second in run 6, and each takes the mutex of the table of leases. Writes took it too, since 4,000 mounts hold subtrees of most lengths: in a trace of one second the appliers waited 0.42 s for it, beside about 0.8 s of work.
  The keys of subtrees now have a mutex of their own (b34bac44). The loop was 69% busy in run 6 and 39% in run 8, but those differ in their machine, locks and faults too, so the gain by itself is not known. The overload was not run again.
- **Lookups in turn.** An operation made 4.3 to 4.5 reads, and not 1.9. A mount that makes five operations a second seldom returns to a directory, so it holds few of the places on a path, and asks for each element after the one before.
  A read took 8 to 12 ms in its server, which first asks the leader, and 28 ms while the host took a third of the leader's machine. With the mount's own round trips the median lookup took 66 ms, at a load where the committer was 25% busy.
  That, and not a lack of processors, is why 10,000 did not hold. A lower rate was not tried.

**A fault of the benchmark.** In run 3 each of 20 shares named a version every second, and a name has every mount with an open file asked. Searching for those files took 12% of the committer's processor time, and there were 44,000 polls a second.
The main job has one name a second, so now only the first share gives any. All shares' listings had also gone to one server, where the token reached `--token-memory`. They are now spread. Run 3 had fewer servers and workers too, so it does not show what this alone cost.

## Faults

Beside the load, a program held a `flock` on each mount, and appended and synced under it every 10 s. Another machine tried to take each lock every 30 s. At the end each file was read back through another mount.

| | run 3 | run 6 |
|---|---|---|
| the committer is killed | The next had begun 0.16 s later. Our script killed that one too, so there was no quorum for 10 s, and no write for 16 s. | The next had begun 0.40 s later. The backlog lasted 20 s, since every mount loses its places. |
| mounts are cut off for 25 s | 400 | 480, of which 160 held no lock |
| all servers are killed, and started 5 s later | Commits began after 9 s. The lead moved once more 5 s later. | No write for 12.5 s. The backlog was gone 30 s after that. |
| mounts in reach: wrong answers, failed calls | 0, 0 | 0, 0 |
| mounts in reach: locks kept | 3,600 of 3,600 | 3,520 of 3,520 |
| cut off with no lock: wrong answers, failed calls | | 0, 0 |
| cut off with a lock | All lost it, and were told `EIO`. | the same |

A mount that has lost a lock changes nothing until its holder has let go, and that hits its other programs too. The benchmark counts their `EIO` as wrong: 706 in run 6, all within 10 s of the return, and 131,447 in run 3, where our holder never closed its file.
A report keeps its first 20 wrong answers, and those that we read were all this one. So for a mount that is cut off while it holds a lock, "no failed call" is not met.

## 4,000 starts of Python

Python 3.11 with stripped libraries imported 356 modules, 323 of them from files, once on each mount, with 100 mounts on each of 40 machines. A mount caches 12 MB for that.

| seconds | median | slowest |
|---|---|---|
| from the local disk, whose pages the 100 share | 4.7 | 6.3 |
| from the tree, the first time | 96 | over 119 |
| again | 12 | 22 |

One machine had not finished its first starts when we ended them at 119 s. It was also the slowest the second time, and its mounts logged nothing. Every other start printed the right answer.
In the one sample of the first starts, the mounts' machines were idle and one machine of the store was full, while the other two had nothing to do: all ask for the same object at the same time, and nothing passes it from mount to mount.
Second starts were not profiled. On the machines of run 1, with libraries that were not stripped (31 MB and 117 GETs a start), the three medians were 5.3, 37 and 14 s.

## 4,000 tasks

On the machines of run 3, 4,000 `coppice run` began at once in one directory, and each wrote 21 files. All had published after 16.8 s. The directory had its 84,000 files, and the 80,000 that we read back were right. There were no faults, and no moves.

## Through the SDK

4,000 connections with TLS, from 12 machines, for 30 s. No answer was wrong. In the runs on 6 and 14 servers every share still named versions, and listed on one server.

| | servers | offered | answered | write p99 | read p99 | the committer's loop is busy |
|---|---|---|---|---|---|---|
| `lab` | 6 | 150,000 | all | 627 | 532 | 54% |
| | 14 | 300,000 | 215,000 | | | 97% |
| | 18 | 120,000 | all | 231 | 156 | 38% |
| `lookups` | 6 | 480,000 | 476,000 | 1,614 | 1,614 | 37% |
| | 14 | 960,000 | 860,000 | | | 90% |
| | 18 | 600,000 | all | 505 | 565 | 49% |

Only the third row holds. The aims of 500,000 and 2,000,000 need 250,000 and 200,000 writes a second. At 107,000 the committer had one core of its 8 idle, and 42% of its time went in editing the tree.
A committer with more cores could not be had among these machines.
