# The main job, before and after format 6 and the new mount

`coppice bench lab` on 0fba283 and 920aaef9: three runs each, alternately, on a machine of 32 cores that ran nothing else. A run lasted 20 s, or 15 s through mounts, so none met a collection.
No run had an error or a wrong answer, and every audit passed. Latencies are in ms.

| offered | commit | answered a second | write p50 | write p99 | read p99 | servers' CPU for each, µs |
|---|---|---|---|---|---|---|
| 20,000 | 0fba283 | all | 59, 59, 58 | 177, 110, 112 | 75, 10, 14 | 285, 282, 281 |
| | 920aaef9 | all | 38, 39, 40 | 82, 85, 82 | 7, 7, 10 | 291, 286, 297 |
| 120,000, with 40,000 workers | 0fba283 | all | 69, 69, 70 | 119, 116, 123 | 28, 25, 27 | 128, 126, 128 |
| | 920aaef9 | all | 51, 49, 55 | 99, 95, 129 | 37, 28, 60 | 136, 134, 131 |
| 4,000, through 16 mounts | 0fba283 | 2,923, 2,552, 2,826 | 352, 1,688, 549 | **never sent** | **never sent** | 784, 775, 733 |
| | 920aaef9 | all | 85, 87, 89 | 137, 149, 157 | 22, 25, 23 | 1,536, 1,468, 1,511 |

A write's median fell by about 20 ms, as was expected from answering on the first of two copies. The mounts now hold a rate that they could not.

**What got worse.** None of this has been profiled.

- At 120,000 a second the median of the reads' p99 rose from 27 to 37 ms, and the servers' CPU by 5%.
- Through mounts the servers' CPU for each operation doubled. The old mounts were not keeping up, so the two are not alike. A small file now takes two commits.
- At 20,000 a second a server's peak memory rose from 1.4–1.7 GiB to 1.7–2.0 GiB.
