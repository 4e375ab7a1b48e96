# Hedging, and the cadence of commits

Commits are published in order, so one slow PUT holds up every write behind it. On the `hostile` store
one PUT in a thousand takes 1 to 3 s; at 67 commits a second that is one every 15 s, and the write p99 is
2.3 s. We wanted a write p50 within 75 ms and a p99 within 150 ms, for at most 170 PUTs a second.

## What was measured

**These figures are simulated.** `TestHedgingTable` (at d3b42ce, with `COPPICE_TEST_SLOW=1`; since removed) runs the real
`Hedge` and `Retry` over the in-process `hostile` store, for 10 minutes of `testing/synctest` time a row.
Writes arrive evenly, a commit is cut at a fixed cadence, a swing takes 2 ms, and nothing else takes time.
A PUT is repeated each time that it has waited as long as the given quantile of PUT latency. The budget
was raised to 2.5 so that it would not decide the outcome. Times are in ms.

| commit | cadence | quantile | p50 | p99 | p99.9 | PUT/s |
|---|---|---|---|---|---|---|
| 512 KiB | 15 ms | none | 87 | 2328 | 2818 | 67 |
| 512 KiB | 15 ms | 0.9 | 68 | 167 | 215 | 74 |
| 512 KiB | 15 ms | 0.7 | 60 | 132 | 161 | 88 |
| 512 KiB | 15 ms | 0.5 | 55 | 115 | 140 | 106 |
| 512 KiB | 15 ms | 0.3 | 50 | 99 | 120 | 130 |
| 512 KiB | 15 ms | 0.2 | 48 | 93 | 113 | 148 |
| 512 KiB | 10 ms | none | 105 | 2392 | 2815 | 100 |
| 512 KiB | 10 ms | 0.5 | 57 | 115 | 142 | 160 |
| 512 KiB | 10 ms | 0.3 | 51 | 99 | 119 | 196 |
| 512 KiB | 20 ms | none | 74 | 1954 | 2656 | 50 |
| 512 KiB | 20 ms | 0.5 | 55 | 116 | 143 | 80 |
| 512 KiB | 20 ms | 0.3 | 51 | 102 | 123 | 98 |
| 64 KiB | 15 ms | 0.5 | 48 | 103 | 127 | 107 |
| 64 KiB | 15 ms | 0.3 | 43 | 88 | 108 | 135 |
| 2048 KiB | 15 ms | 0.5 | 78 | 151 | 183 | 104 |
| 2048 KiB | 15 ms | 0.3 | 74 | 137 | 160 | 123 |
| 8192 KiB | 15 ms | 0.5 | 154 | 268 | 335 | 101 |
| 8192 KiB | 15 ms | 0.3 | 153 | 261 | 310 | 115 |

## What was chosen

**A commit every 15 ms, and PUTs repeated at their 30th percentile**, with a budget of 1.5 repeats a PUT.
It is the mildest policy tried that meets both aims up to 2 MiB. Over a real socket and disk (d06ff55, one
15 s run each, no swing) it gave p50 52 ms and p99 106 ms at 512 KiB, and 66 ms and 122 ms at 1,200 KiB.

- Our first guess, the median, misses at 2 MiB, narrowly.
- Cadence hardly matters. A shorter one saves waiting for the cut, and loses as much by putting more PUTs
  ahead of each write. 20 ms costs 3 ms of p99 and saves a quarter of the requests.
- Size matters most. No hedge makes bytes move faster, and at 8 MiB every policy misses.
- The price is that each commit is sent twice. Writes that nobody waits for should use a high quantile.
- Gets are repeated at their 90th percentile, with a budget of 0.25. That is a judgement, not a sweep.

The quantile is tracked by one number for each size class, nudged up when a request outlasts it and down
when not. A histogram would need the latency of attempts that nobody waits for. After a tenfold brownout
begins or ends, the repeat rate is back within 1,000 requests (`TestHedgeDelayFollowsTheStore`).
Losers run on for up to 5 s, because cancelling an HTTP/1 request closes its connection.
