# Against 2802e2b1, on one machine

**The problem.** Hundreds of mends and the work on speed lie between 2802e2b1 (*old*) and c375d1ca (*new*). What did they gain, and is anything worse?

Old and new took turns, three times each, on a new virtual machine of 32 cores that ran nothing else, with 64 GiB of its memory touched first. Each used its own `bench`, and a new seed for each run.
The host had other tenants: *stolen* is the time that it took from the cores during a run. Times are in ms, and the three values in a cell are the rounds, in order. These are all the runs that were made.
None of the 18 had an error or a wrong answer, and every audit finished.

## 1,200 ghosts, with a failover

    coppice bench lab --via ghost --frontends 1200 --rate 6000 --workers 3000 --rtt 4ms --allow-other --servers 5 \
        --entries 100000 --large-run 10000 --warmup 25s --duration 44s --kill-committer --series

| | old | new |
|---|---|---|
| holds | no, no, no | yes, yes, yes |
| median lookup before the failover | 30, 29, 29 | 27, 26, 26 |
| in the worst of the next 5 seconds | 504, 451, 457 | 37, 28, 30 |
| seconds with a median over 100 | 13, 12, 12 | 0, 0, 0 |
| write p50 | 129, 122, 124 | 105, 105, 104 |
| write p99 | 786, 737, 745 | 191, 204, 188 |
| read p99 | 610, 561, 565 | 76, 87, 76 |
| write p99 before the failover | 408, 391, 377 | 189, 201, 187 |
| read p99 before the failover | 249, 229, 227 | 71, 82, 67 |
| longest gap in writes | 163, 178, 158 | 160, 162, 170 |
| server reads an operation | 4.43, 4.43, 4.52 | 1.67, 1.68, 1.67 |
| polls an operation | 0.52, 0.52, 0.52 | 0.48, 0.48, 0.49 |
| servers' µs an operation | 1,296, 1,224, 1,240 | 1,222, 1,217, 1,194 |
| ghosts' µs an operation, with the load's | 1,415, 1,339, 1,359 | 1,164, 1,154, 1,129 |
| **p99 of a run's move** | 263, 192, 171 | **520, 456, 494** |
| of a move through a mount, the slowest analyst's call in every run | 670, 443, 576 | 664, 600, 674 |
| of a name | 331, 260, 237 | 225, 302, 221 |
| stolen, s, in a run of about 95 s | 22, 4, 7 | 9, 3, 9 |

An analyst makes 20 to 45 calls of a kind in a run, so their p99 is the slowest of them.
The new code still had single seconds with a p99 over 250. The last came 21, 16 and 1 s after the kill, and we did not look for their cause. In the old code the last second of every run was one.

## 16,000 a second through real mounts

    coppice bench lab --via mount --rate 16000 --entries 200000 --warmup 20s --duration 20s

| | old | new |
|---|---|---|
| holds | yes, yes, yes | yes, yes, yes |
| write p50 | 93, 91, 90 | 80, 76, 81 |
| write p99 | 170, 169, 164 | 159, 148, 161 |
| read p99 | 55, 47, 51 | 60, 48, 62 |
| server reads an operation | 1.62, 1.60, 1.64 | 1.56, 1.62, 1.64 |
| servers' µs an operation | 351, 351, 343 | 351, 367, 367 |
| mounts' µs an operation | 736, 732, 737 | 735, 739, 742 |
| p99 of a run's move | 113, 154, 103 | 155, 134, 150 |
| of a move through a mount | 127, 139, 120 | 121, 98, 123 |
| of a name | 254, 156, 153 | 225, 180, 193 |
| stolen, s, in a run of about 67 s | 4, 1, 2 | 26, 2, 8 |

## 175,000 a second through the SDK, with a failover

    coppice bench lab --rate 175000 --workers 35000 --entries 200000 --duration 20s --kill-committer

| | old | new |
|---|---|---|
| holds | no, no, yes | yes, yes, yes |
| write p50 | 80, 73, 71 | 72, 71, 69 |
| write p99 | 255, 262, 180 | 240, 191, 177 |
| read p99 | 143, 120, 71 | 101, 89, 94 |
| longest gap in writes | 249, 300, 187 | 307, 230, 232 |
| never sent, of 3.5 million | 98, 84, 48 | 0, 87, 0 |
| servers' µs an operation | 75, 71, 71 | 76, 75, 74 |
| p99 of a run's move | 393, 491, 285 | 274, 296, 305 |
| of a name | 221, 144, 128 | 125, 116, 118 |
| stolen, s, in a run of about 50 s | 35, 1, 0 | 15, 7, 1 |

These two loads are **not those of [the published figures](three-of-three.md)**. To shorten the runs they have 200,000 inputs instead of a million, and the SDK's lasts 20 s instead of 30.
So they compare the versions, but do not show that either rate now holds three times of three with the default tree. The old code also held 16,000 three times here.

## What had to be no worse

| | verdict |
|---|---|
| real mounts at 16,000 | Holds. The median write is 12 ms faster. The read p99 is 1 to 11 ms higher, in runs from which the host took more. |
| the SDK at 175,000 | Holds. |
| the p99 of a name | Holds: the ranges overlap, or the new is lower. |
| the p99 of a run's move | **Worse among 1,200 ghosts**, by about 280 ms in every round. That is about what an announcement makes a move wait, though we did not isolate it. It is far below the 1.7 s that the old code took among 4,000 real mounts, a load that was not run here. In the other two loads the ranges overlap. |
| S3 at 40,000; a lone write | Not run. |
| `tar -x`, `git checkout`, `chmod -R` and `rm -r` with announcements on | Within their bounds: see below. |

The servers take about 5% more CPU time an operation through real mounts and through the SDK, by the medians.

**Wrong guess.** We expected the three loads to take 175 s together. They took about 215, which left no time for the last row.

## Chores

2802e2b1 and 86f08c1d ran in turn, the second with `serve --crowd 1`, so that announcements were on. Eight chores ran at once through one mount, each on 100 files in 22 directories of its own.
An old directory had been left for 15 s, and then listed through a second mount. The bounds were a tenth longer in new directories, and a quarter in old ones. Larger trees were not run.

| s | new directories: 2802e2b1 | now | old directories: 2802e2b1 | now |
|---|---|---|---|---|
| `tar -x` | 9.8, 9.7, 10.0 | 9.9, 9.7, 10.3 | 10.5, 11.0, 11.1 | 10.8, 10.8, 10.6 |
| `git checkout` | 9.1, 9.4, 9.6 | 9.3, 9.3, 9.1 | 9.8, 10.3, 10.7 | 10.5, 10.4, 10.5 |
| `chmod -R` | 4.5, 4.3, 4.7 | 4.4, 4.6, 4.3 | 4.5, 4.4, 4.5 | 4.6, 4.6, 4.5 |
| `rm -r` | 3.9, 3.8, 4.0 | 4.0, 4.0, 4.0 | 3.9, 3.9, 3.9 | 4.1, 4.2, 4.2 |
