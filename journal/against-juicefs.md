# Against JuiceFS, run by run

**Problem.** Our comparison was between libraries, but a lab's programs use mounts. Through mounts, on 8 busy cores, 0fba283 was only level with JuiceFS:
both held 2,500 operations a second, and with 90% reads we held 4,000 against its 9,000. [docs/peers.md](../docs/peers.md) has the present results and the method.

## Every rate that was tried

At 45ebc151: 24 mounts, 6,000 workers, 10,000 inputs, and 6 s a rate after 2 s of warm-up. The two systems took turns, and each round had a new tree.
A cell is the worse p99, in ms, and bold if it held. *Behind* means that over 1% of the operations got no answer. No answer was wrong.

| | offered | round 1 | round 2 | round 3 | µs an operation in round 3: mounts + servers |
|---|---|---|---|---|---|
| Coppice, half writes | 12,000 | **225** | **135** | | |
| | 16,000 | 385 | **166** | **164** | 671 + 289 |
| | 20,000 | | 349 | **218** | 566 + 205 |
| | 24,000 | | | 335 | 488 + 167 |
| JuiceFS, half writes | 3,000 | 256 | **234** | **231** | 2,202 + 277 |
| | 4,000 | behind | behind | behind | 3,035 + 279 |
| | 6,000 | behind | behind | | |
| Coppice, 90% reads | 24,000 | 581 | 315 | **175** | 476 + 159 |
| | 32,000 | 2,281 | 661 | 593 | 368 + 100 |
| | 40,000 | 1,682 | 1,608 | 686 | 327 + 77 |
| JuiceFS, 90% reads | 12,000, 16,000, 24,000 | behind | behind | behind | |

The machine's cores waited for the host's for 126, 33 and 5 s in Coppice's rounds, and for 23, 9 and 3 s in JuiceFS's, which may be why each round was better than the last.
When it was behind with half writes, JuiceFS answered 2,600 to 3,500 a second, and failed thousands of calls with `EIO`.
Each of its closes waits for a PUT whose p99 is 200 ms, so it is near the limit at any rate.

**A wrong guess.** We expected JuiceFS to take far more on 32 cores than on 8, began high, and went down on the same mounts. So with 90% reads no rate was low enough for it,
and most of its runs came just after an overload. A second series, at 1fc96e3e and on another such machine, went upwards on new mounts, and gave JuiceFS fewer of them too:

| | mounts; workers | offered: the worse p99 | waited for the host, s |
|---|---|---|---|
| JuiceFS, half writes | 8; 1,024 | 3,000: **217**; 4,000: **238**; 5,000: 820 | 40 |
| JuiceFS, 90% reads | 8; 1,024 | 6,000: **196**; 9,000: **207**; 12,000: **226**; 16,000: behind | 1 |
| | 4; 1,024 | 9,000: 259 | 41 |
| | 24; 6,000 | 4,000: **226**; 6,000: behind | 50 |
| Coppice, 90% reads | 24; 6,000 | 20,000: **242**; 24,000: 587 | 36 |
| | the same | 20,000: 344 | 31 |

JuiceFS left most of the cores idle. We did not find out what bounds it, and tried no database but one Redis.

## Against the aims

| aim | result | |
|---|---|---|
| 3 times its rate | 3 to 5 | met |
| twice its rate with 90% reads | 2.0 in the best run alone | missed |
| 1.5 times its MB/s | 1.7 and 1.5 in writing, 2.0 and 1.2 in reading | missed in reading with four streams |
| with `--kernel-names`, no slower at reading files that were left alone | slower in every task but reading one large file | missed |

## Before: the two libraries

JuiceFS 1.4.1 was called through `pkg/meta`, with no mount and no file bodies, in a closed loop with the workers' mix of `lab`. Every directory's inode was cached, so an operation named one component.
Three runs of 20 s a row, on a shared machine of 32 cores. Latencies are in ms.

| metadata in | workers | median a second | best | write p50 | write p99 | read p99 | a lone create |
|---|---|---|---|---|---|---|---|
| PostgreSQL 15 | 4,000 | 34,400 | 35,800 | 88 | 553 | 510 | 2.6 |
| | 128 | 36,500 | 38,400 | 5 | 22 | 7 | |
| Redis 7.0, `appendfsync always` | 4,000 | 22,200 | 26,400 | 185 | 790 | 159 | 1.9 |
| | 1,000 | 23,200 | 34,400 | 55 | 166 | 37 | |
| etcd 3.4, 3 members | 4,000 | 5,100 | 5,800 | 922 | 3,971 | 1,465 | 5.2 |
| | 1,000 | 5,300 | 5,400 | 186 | 705 | 448 | |

Those rates said little about mounts: both systems take about a tenth of their library's rate through them.
