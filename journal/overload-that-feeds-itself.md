# Does overload feed itself?

Ghosts answered 7,124 operations a second at an offered 8,000, and 928 at 15,000. The aim was that twice the capacity still gets 95% of it, and that the cluster recovers by itself.

**The 928 was [the benchmark's count](bugs/the-benchmark-did-not-count-its-backlog.md), and the product was not changed.** *Answered* is of the operations that were due in the measured time, as before. *Carried* is all answers that came during it.
All runs are `bench lab --rtt 4ms --entries 100000 --large-run 10000`, with `--allow-other` for mounts, on virtual machines of 32 cores. They have the leases that outlast a failover. No answer was wrong, and no call failed.

## The same runs again

4,000 ghosts, 20 s of warm-up and 20 s measured, once each:

| offered | answered | carried | reads an operation | µs an operation: servers | ghosts and load |
|---|---|---|---|---|---|
| 8,000 | 8,000 | 8,032 | 3.9 | 700 | 1,472 |
| 15,000 | 5,973 | 11,180 | 3.4 | 535 | 1,233 |
| 30,000 | 427 | 13,773 | 3.3 | 471 | 1,159 |

More load makes an operation cheaper: frames and commits are fuller, and mounts are warmer. The old run's 928 means a steady 7,900, if its workers were about equally far behind. Its own series was not kept.

## Twice the capacity, and back

Each way in had 8 cores for everything, beside the others. The first rate is a little over what they carry, and the second has twice the workers too. That is `--warmup-rate` for 24 s, and the figure is the mean of its last 14 s.
The two rates took turns. The rate then fell to about half of the capacity, with the backlog dropped.

| | offered | carried, three runs | offered | carried | share, by round | then | the last second with a median lookup over 150 ms |
|---|---|---|---|---|---|---|---|
| 1,000 ghosts | 4,500 | 4,126; 3,984; 4,306 | 9,000 | 4,503; 4,948; 5,324 | 109, 124, 124% | 2,000 | 8, 4, 5 (2, 9, 1 after the lower rate) |
| 16 real mounts | 7,000 | 4,662; 5,063; 4,969 | 14,000 | 4,967; 4,874; 5,245 | 107, 96, 106% | 3,000 | 2, 1, 2 (1, 1, 1) |
| the SDK | 130,000 | 52,231; 80,185; 80,755 | 260,000 | 82,928; 90,243; 96,418 | 159, 113, 119% | 45,000 | 12, 12, 12 of 12 (12, 11, 10) |

The SDK answered all of the 45,000 in four runs of six, and about 39,000 in both of the first round. Its latency had not settled when those 12 s ended.
So it ran again for 30 s, with 52,000 workers, beside controls that had no surge. The host took 29, 26 and 124 s in the three rounds.

| the SDK on 8 cores | answered | write p99, ms | changes of committer |
|---|---|---|---|
| 25,000, after 260,000 | 24,959; 24,995; 24,994 | 18,350; 700; 1,622 | 5, 0, 0 |
| 25,000 throughout | 24,994; 25,010; 25,011 | 2,146; 590; 2,195 | none |
| 45,000, after 260,000 | 40,148; 44,692; 44,995 | 60,000; 7,078; 4,850 | 2, 0, 0 |
| 45,000 throughout | 37,106; 45,004; 45,000 | 60,000; 1,810; 2,605 | 5, 0, 0 |

At 25,000 the median lookup was under 150 ms again within 3 s in two rounds. **In the first round it did not recover in 30 s,** and the control at 45,000 failed too.
The first round on a new virtual machine was the worst in both series; we suspect the first touch of its memory. 45,000 is too near the capacity to have a low latency, but a surge does leave it two to four times worse for those 30 s.

There the load and the servers slow each other down. So 1,500 ghosts also ran on 13 cores, against three servers with `--server-cores 1`, once each:

| offered | workers | carried | |
|---|---|---|---|
| 8,000 | 4,000 | 6,240 | |
| 16,000 | 4,000 | 5,915 | That is 95%. |
| 28,000 | 14,000 | 7,315 | The committer changed once, and 8 s then carried 1,800 to 5,400. |
| 20,000, and then 3,000 | 6,000 | | All of the 3,000 was answered. The median lookup was back under 70 ms within 5 s. |

## Wrong guesses

| guess | what was found |
|---|---|
| Polls wait behind reads, leases lapse, and caches empty. | Reads an operation stay at 3.3 to 3.8 with starved servers. A program waits for each answer, so a request takes the callers divided by the requests served a second. That was at most about 0.4 s, and a lease needs over 1.5. |
| Retries, hedges and redials multiply the load. | Writes an operation fall from 1.46 to 1.25 as the load rises. The first reproduction showed 7.5, and 16.6 reads, but that was the wrong divisor. |
| A directory's times expire during a slow walk, and are asked for again. | Perhaps a little: real mounts made 2.8 to 3.0 reads an operation at the higher rate, and 2.2 to 2.3 at the lower. A second is promised, so it stays. |

## What is left

- **A starved committer can lose the lead.** That happened on one core at 4.5 times its capacity, and two to five times in each of four runs of the SDK, all in a first round. This is the one way that we saw for an overload to make itself worse. We did not find what kept its heartbeats back for 0.4 s.
- **Servers that share their cores can call themselves [unsteady](unsteady-servers.md),** since "busy" means 60% of all the cores that a server may use. That happened in 5 of the 36 runs on 8 cores, all in a first round, and often on a machine full of other work.
  Before leases outlasted a failover, that once took 3,000 a second down to 159. Counting the wait for a processor as busy would also excuse a server under a CPU quota, which is meant to be caught, so it was not built.
  The benchmark's ghosts and SDK clients keep their order of servers, so they never return to one that they have left. Real clients do.
- Callers with short deadlines who try again, and mounts with thousands of waiting processes each, were not run.

## Stalls

| what had been seen | the try | result |
|---|---|---|
| Ghosts stalled 13 s or more after a failover, on a host that took 60 to 458 s of each run. | 1,200 ghosts at 6,000 a second with `--kill-committer`, once, on a quiet host. | It did not show: every two seconds had at least 5,900 a second, and the write p99 was 377 ms. An unsteady verdict, and so a second failover, would fit, but those runs' logs are gone. |
| | Reading the benchmark. | With real mounts, [each process that it started stopped all opens](bugs/replacing-a-mount-stopped-the-benchmarks-opens.md). That is mended, but cannot have held up ghosts. |
| Writes waited 7 to 17 s during large deletes. | The fake store alone, on a disk: 12,000 objects of 32 KiB deleted in 1.1 s, and unlinked within the next second. | The slowest PUT took 85 ms, against 24 before. So its unlinks alone do not explain it. Another program's writes to the same disk were not tried. |

One second of one overloaded run of ghosts had only 10 answers, with no change of committer. Its cause is not known.

## Processor time

Nothing cheap was found.

**A thin mount** (`perf record -g` of 40, at 5 operations a second each, on a busy machine) spends 44% in system calls, 10% in the runtime's monitor and 9% decoding answers.
Another 5% is the search of `/proc` for working directories, which the benchmark's history of 30 s asks for every 7.5 s; it is rare with a longer one. The lease's cache and the table of nodes take under 3% each. So it takes fewer requests to gain more.

**An overloaded server** spent 14% in finding the sizes of messages: once to charge for an answer, and again, out of the processor's cache by then, to send it.
Commit b2a5453c encoded each lookup's answer at once, and the next one took that out again. With 500 ghosts at 2,000 a second the servers took 1,124, 1,262 and 1,283 µs an operation without it, and 1,270, 1,268 and 1,261 with it.
It may still gain under overload, where it was not compared.
