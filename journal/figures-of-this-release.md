# The figures up to b2cf8374, run by run

"This release" is that one here. [Later runs](three-of-three.md) have a page of their own.

Every run is of `coppice bench`, with the servers' defaults, on a virtual machine of 32 cores (AMD EPYC, 128 GiB) that ran nothing else. Each series had a new one, whose memory was touched first.
The hosts had other tenants. *Waited* is how long the machine's cores waited for the host's, summed over a group of runs, beside how long that group took. A blank cell belongs to the group above it.
No run of this release had an error or a wrong answer, and every audit passed. Latencies are in ms, and a p99 over 250 is in bold. Runs through mounts had 20 s of warm-up.

## The final code through mounts

`lab --via mount --warmup 20s --duration D --rate N`, in the order of the runs. At 16,000 both commits were given `--frontends 20`, which is the new default for that rate.

| commit | D | offered | write p50 | write p99 | write p99.9 | read p99 | slowest analyst | µs an operation: servers, mounts, load | largest server, GiB | waited, s |
|---|---|---|---|---|---|---|---|---|---|---|
| 0fba283 | 20 s | 16,000 | | **never sent** | | **never sent** | 41,360 | | 1.0 | 0.5 in 65 |
| 1fc96e3e | 20 s | 16,000 | 87 | 148 | 175 | 39 | 247 | 366, 691, 411 | 8.4 | 3 in 207 |
| 1fc96e3e | 20 s | 20,000 | 100 | 202 | 281 | 74 | 479 | 277, 630, 361 | 7.9 | |
| 1fc96e3e | 20 s | 24,000 | 141 | **330** | 451 | 167 | 542 | 216, 568, 327 | 8.7 | |
| 0fba283 | 20 s | 16,000 | | **never sent** | | **never sent** | 40,904 | | 0.9 | 0.3 in 67 |
| 1fc96e3e | 20 s | 16,000 | 90 | 159 | 198 | 51 | 301 | 371, 689, 413 | 7.0 | 7 in 717 |
| 1fc96e3e | 10 minutes | 20,000 | 110 | 230 | 317 | 95 | 583 | 281, 645, 357 | 8.5 | |
| 0fba283 | 20 s | 16,000 | | **never sent** | | **never sent** | 40,782 | | 1.0 | 0.1 in 66 |
| 1fc96e3e | 20 s | 16,000 | 85 | 158 | 188 | 42 | 221 | 365, 683, 411 | 6.9 | 0.7 in 65 |

The new code answered all that was offered. The workers of 0fba283 were still behind with the warm-up when the run ended.
Its second run also reported one wrong answer: a file in a cloned run was "unfinished" where its benchmark wanted it whole. That was not looked into.

**20,000 is sustained, with little to spare.** 37 collections freed data, garbage grew by 2.2%, and 99.7% of the writes changed the tree. 34,952 of the 12 million operations were late.

| minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| the median second's write p99 | 197 | 208 | 226 | 206 | 211 | 205 | 207 | 208 | 195 | 194 |
| the worst second's | 299 | 307 | 360 | 380 | 286 | 360 | 346 | 364 | 368 | 387 |
| seconds over 250 | 4 | 7 | 14 | 15 | 9 | 8 | 11 | 10 | 9 | 5 |

It is one run, on the quietest host of any series. On a busy one, earlier code [missed at 16,000](#ten-minutes-through-mounts), and these runs cannot say how much of the difference is the code's.
The target of 40,000 is out of this machine's reach: at 24,000 the servers, the mounts and the load already take 27 of its 32 cores.

## The final code's other runs

One run each at 6a07f6fb, in this order. The host was busier: the cores waited 134 s in the 498 that all six took. The wait was not recorded for each run.

| `coppice bench` | offered | answered | write p50 | write p99 | read p99 | longest gap | servers' µs an operation | the loop is busy | largest server, GiB |
|---|---|---|---|---|---|---|---|---|---|
| `cold --workers 15000 --warmup 30s --duration 20s` | 30,000 | all | 65 | **4,620** | **4,358** | 533 | 520 | 63% | 3.5 |
| `lab --kill-committer --workers 35000 --duration 30s` | 175,000 | all | 72 | 161 | 75 | 206 | 74 | 36% | 11.5 |
| `bigdir --workers 1 --entries 1000 --warmup 1s --duration 10s` | 10 | all | 18.6 | 58 | | | | | 0.1 |
| that, with `--ack replicated` | 10 | all | 3.2 | 5.4 | | | | | 0.1 |
| `lab --via mount --kernel-names --duration 20s` | 22,000 | all | 141 | **332** | 162 | 74 | 235 | 66% | 8.1 |
| `lab --via s3 --workers 12000 --duration 20s` | 60,000 | 59,370 | 401 | **never sent** | **never sent** | 37 | 119 | 57% | 11.5 |

- **`cold` still does not hold.** Its median write fell from 189 ms to 65, at a higher rate, but its slowest operations still take seconds, and where they wait is not known. It made 29,500 reads of the disk and 397 GETs a second.
- **`--kernel-names` showed no gain.** It missed at 22,000 by as much as the default did at 24,000 on the quieter host.
- **The lone writes** are 100 creates each, 100 ms apart on average.

## Not measured

- Ten minutes through the SDK, or with `--kernel-names`. The SDK's 175,000 is one short run, and no higher rate was tried on the final code.
- On the final code: the SDK beside 0fba283, `lookups`, `bigdir` under load, `--no-leases`, and S3 at a rate that holds.

## Earlier code of this release

### What held

At 456d5858, one run of 20 s each. Those through the SDK had 10 s of warm-up, and a worker for every 5 operations a second.

| `lab` | offered and answered | write p50 | write p99 | read p99 | µs an operation: servers, mounts, load | largest server, GiB | waited, s |
|---|---|---|---|---|---|---|---|
| `--via mount` | 16,000 | 116 | **348** | 193 | 332, 808, 432 | 8.4 | 99 in 135 |
| | 12,000 | 94 | 218 | 77 | 465, 959, 499 | 5.7 | |
| and `--kernel-names` | 20,000 | 124 | **257** | 108 | 264, 620, 258 | 7.2 | 115 in 137 |
| | 16,000 | 109 | 231 | 93 | 340, 676, 275 | 7.9 | |
| through the SDK | 200,000 | 90 | **317** | 238 | 77, -, 49 | 11.5 | 6 in 131 |
| | 150,000 | 53 | 111 | 39 | 83, -, 61 | 10.9 | |

### Ten minutes through mounts

`lab --via mount --warmup 20s --duration 10m --series --rate N`

| commit | offered and answered | write p50 | write p99 | write p99.9 | read p99 | slowest analyst | collections | garbage grew | largest server, GiB | waited, s | sustained |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 0ffe646c | 12,000 | 81 | 145 | 176 | 29 | 485 | 37 | -0.3% | 8.1 | 9 in 645 | yes |
| ad62e839 | 16,000 | 114 | **680** | 1,376 | **473** | 1,014 | 38 | 4.5% | 9.2 | 706 in 769, with round 2 below | no |

At 12,000 no second had a write p99 over 203, and 25 cores were busy. At 16,000:

| minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| the median second's write p99 | 303 | 422 | 360 | 432 | 414 | 309 | 297 | 229 | 217 | 198 |
| seconds over 250 | 40 | 44 | 47 | 46 | 46 | 43 | 35 | 19 | 21 | 4 |

It got better as it went on, so the busy host is a likelier cause than anything that builds up. The wait was not recorded by the minute, and the run was not repeated.

### The first comparison with 0fba283

Three rounds of 20 s, the two commits in turn: `lab --rate 150000 --workers 30000`, and then `lab --via mount --rate 16000 --frontends 20`.

| offered | commit | answered | write p50 | write p99 | read p99 | servers' µs an operation | largest server, GiB |
|---|---|---|---|---|---|---|---|
| 150,000, SDK | 0fba283 | all | 91, 81, 83 | 172, 152, 164 | 145, 76, 91 | 105, 108, 107 | 7.2, 7.2, 7.2 |
| | ad62e839 | all | 53, 56, 70 | 118, 162, **307** | 40, 63, 141 | 81, 87, 85 | 11.2, 11.4, 11.5 |
| 16,000, mounts | 0fba283 | none: its workers were still behind with the warm-up | | **never sent** | **never sent** | | 1.0, 0.9, 1.0 |
| | ad62e839 | all | 98, 100, 109 | 190, 204, **257** | 63, 79, 122 | 342, 325, 321 | 7.3, 7.3, 8.8 |

| waited, s | round 1 | round 2 | round 3 |
|---|---|---|---|
| 0fba283 | 44 in 124 | 6 in 131 | 24 in 124 |
| ad62e839 | 5 in 121 | 706 in 769, with the ten minutes | 190 in 369, with `cold` |

Through the SDK the median write fell by a third, and the servers' CPU by a fifth.

**What got worse.** The old code held 150,000 in all three rounds, and the new in two. The host was busier in the round that missed, but the committer's loop also [waits for its slowest helper](thin-committer.md#what-stands-in-the-way).
These runs cannot tell whether the new code bears a busy host less well. A server also takes 4 GiB more at that rate, and 8.6 GiB in the run at 20,000 below, now that it sizes itself by the machine.
Code older than both once [held 210,000 for ten minutes](earlier-figures.md#sustained), with tokens off.

### The other workloads

One run of 20 s each, at 0ffe646c. `cold` is at ad62e839.

| | offered and answered | write p50 | write p99 | read p99 | longest gap | servers' µs an operation | waited, s |
|---|---|---|---|---|---|---|---|
| `lab --ack replicated` | 20,000 | 4.3 | 8.4 | 4.9 | 9 | 284 | 8 in 154 |
| `lab --via s3` | 40,000 | 61 | 136 | 76 | 60 | 145 | |
| `lookups --workers 40000` | 400,000 | 85 | 181 | 131 | 46 | 37 | |
| `lab --workers 30000 --kill-committer`, for 30 s | 150,000 | 57 | 136 | 63 | 236 | 77 | 4 in 129 |
| `lab --via mount --ack replicated` | 12,000 | 20 | 52 | 25 | 13 | 560 | |
| [`cold`](cold-trees.md#at-full-size) | 25,000 | 189 | **5,243** | **5,079** | 180 | 483 | 190 in 369, with round 3 above |
