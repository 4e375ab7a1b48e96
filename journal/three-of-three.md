# What holds in three runs of three

**The problem.** The README's 20,000 through mounts and 175,000 through the SDK each rested on one run, and had no slack. A rate is now published only if it holds three times of three. Neither did.

Each series had a new virtual machine of 32 cores that ran nothing else, with its memory touched first. The hosts had other tenants: *stolen* is the time that they took from its cores during a run, which lasts about 70 s with its loading and its audit.
Latencies are in ms, and a p99 over 250 is in bold. *Behind* means that over 1% were never sent. No run had an error or a wrong answer.
The load through mounts [has grown](ghosts.md) since b2cf8374, so there the old version is 5a89e718, which has the same load.

## Through mounts

`bench lab --via mount --warmup 20s --duration 20s`. Ghosts have `--via ghost --frontends 4000 --rtt 4ms --allow-other`, and their CPU time includes the load's. Several values in a cell are rounds, in which the commits took turns.

| series | commit | | offered | write p50 | write p99 | read p99 | reads an operation | µs an operation: servers | mounts | stolen, s |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 15d06e2a | | 20,000 | 133 | **430** | **272** | 1.99 | 267 | 666 | 9 |
| | b2cf8374 | its lighter load | 20,000 | 122 | **274** | 130 | 1.90 | 262 | 678 | 2 |
| | 15d06e2a | | 24,000 | 328 | **2,425** | **2,212** | 2.21 | 217 | 577 | 19 |
| | 15d06e2a | `--allow-other` | 16,000 | 461 | **3,047** | **2,802** | 2.42 | 265 | 1,057 | 1 |
| | 15d06e2a | ghosts | 15,000 | | behind: 928 answered | | | | | 1 |
| | 15d06e2a | ghosts | 8,000 | 1,810 | behind: 7,124 answered | | 6.21 | 880 | 1,666 | 1 |
| 2 | 5a89e718 | | 20,000 | 156 | **623** | **434** | 2.08 | 268 | 662 | 17 |
| | 9e87da91 | | 20,000 | 913 | behind: 19,226 answered | | 1.75 | 236 | 613 | 198 |
| | 9e87da91 | `--allow-other` | 12,000 | 171 | **1,278** | **1,081** | 2.23 | 434 | 1,107 | 24 |
| | 9e87da91 | ghosts | 5,000 | 136 | **436** | **276** | 4.55 | 1,017 | 1,596 | 12 |
| 3 | 7662b652 | | 16,000 | 120, 98, 95 | **434**, 213, 191 | **262**, 86, 68 | 1.61, 1.60, 1.56 | 338, 355, 354 | 745, 763, 751 | 85, 4, 18 |
| | 5a89e718 | | 16,000 | 270, 99, 100 | **2,048**, 198, 200 | **1,843**, 79, 75 | 2.06, 1.96, 1.87 | 330, 359, 355 | 720, 782, 773 | 129, 2, 5 |
| | 7662b652 | `--allow-other` | 8,000 | 113, 88, 82 | **709**, 194, 148 | **504**, 80, 42 | 2.53, 2.55, 2.39 | 675, 672, 711 | 1,527, 1,522, 1,446 | 86, 28, 3 |
| | 7662b652 | ghosts | 3,000 | 148 | **582** | **289** | 5.93 | 1,716 | 2,417 | 8 |
| | 5a89e718 | ghosts | 8,000 | | behind: none answered | | | | | 5 |
| 4 | 7662b652 | | 12,000 | 116, 93, 85 | **305**, 180, 148 | 148, 53, 36 | 1.72, 1.59, 1.70 | 416, 473, 501 | 850, 877, 871 | 201, 59, 64 |

*Answered* [leaves out the warm-up's backlog](bugs/the-benchmark-did-not-count-its-backlog.md), so it understates what was carried wherever workers were behind.

The new code makes a fifth fewer reads than 5a89e718, for about the same CPU time and latency. Ghosts fall behind at 8,000 in both, and much further in the old.

**Wrong guesses.** We took 16,000 for safe, since it had held three times of three with the lighter load. One busy spell of the host was enough to lose it.
We also expected ghosts to hold at some low rate. But the less a mount does, the colder it is: 3,000 was slower than 5,000.

## Through the SDK and S3

The SDK's runs are `bench lab --duration 30s --kill-committer`, with a worker for every 5 operations a second. Those of S3 are `--via s3 --duration 20s`, with 12,000 workers at 50,000.

| series | commit | | offered | write p50 | write p99 | read p99 | longest gap | servers' µs an operation | stolen, s |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 15d06e2a | SDK | 200,000 | 81 | 222 | 115 | 266 | 69 | 1 |
| | b2cf8374 | | 200,000 | 84 | **268** | 146 | 322 | 71 | 3 |
| | 15d06e2a | S3 | 50,000 | 90 | **614** | **508** | 76 | 128 | 0 |
| 3 | 7662b652 | SDK | 175,000 | 91, 73, 72 | **631**, 190, 160 | **473**, 107, 71 | 322, 303, 240 | 83, 75, 74 | 17, 11, 1 |
| | b2cf8374 | | 175,000 | 80, 77, 71 | 207, 171, 185 | 113, 91, 85 | 248, 207, 251 | 79, 77, 75 | 11, 24, 1 |
| | 88b0b95 | two runs | 175,000 | | behind: 75,158 and 74,831 answered | | 417, 467 | 133, 134 | 3, 5 |
| | 7662b652 | S3 | 40,000 | 85, 79, 59 | 217, 197, 138 | 144, 125, 75 | 59, 46, 84 | 148, 143, 144 | 18, 33, 1 |
| | 7662b652 | lone writes | 10 | 20.4, 19.6, 21.1 | 50, 59, 61 | | | | 0 |
| | 7662b652 | with `--ack replicated` | 10 | 3.3, 2.9, 2.9 | 4.8, 4.3, 4.1 | | | | 0 |

**What got worse.** b2cf8374 held 175,000 three times, and the new code twice. The host does not explain that: the old code held with more stolen. The cause of the miss is not known, and at 200,000 it was the other way round.

## Against JuiceFS

Series 2, at 9e87da91, by [the method of the manual](../docs/peers.md#method). The two took turns, each on new mounts, and went upwards. A cell is the worse p99 of each round. The rounds had 68, 69 and 14 s stolen.

| | offered: the worse p99 | | |
|---|---|---|---|
| Coppice, half writes | 12,000: 147, 148, 140 | 16,000: 165, **304**, 179 | 20,000: **376**, **690**, **399** |
| JuiceFS | 3,000: 206, 205, 203 | 4,000: 221, 234, 213 | 5,000: **633**, **1,475**, 221 |
| Coppice, 90% reads | 16,000: 118, 128, 115 | 20,000: 203, 127, 135 | 24,000: **765**, 170, 173 |
| JuiceFS | 9,000: 207, 205, 203 | 12,000: 199, 228, 229 | 16,000: **625**, **1,214**, behind |

The aim of twice its rate with 90% reads is missed: 24,000 held in two rounds of three.

## Not run

`cold`, `lookups`, `--kernel-names`, ten minutes of anything, 88b0b95's third run, and the lone writes of b2cf8374. Nor were the streams, single calls and everyday work beside JuiceFS.
