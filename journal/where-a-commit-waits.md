# Where a commit waits

## The problem

[Through 4,000 mounts](where-the-time-goes.md) a commit took about 50 ms, against a limit of 23, and a new file waits for two. A read spent 7 ms in its server, against one round trip of 2.
Nobody had timed the stages between.

## How many PUTs, and how often

A model of 20,000 commits, with the hedge's rules, on the three stores of [three-puts.md](three-puts.md). Each cell is p50 / p99 in ms, from a write's arrival until its commit and all before it are stored.

| cadence, ms | PUTs at once | PUTs a second | independent times | slow key | slow moment |
|---|---|---|---|---|---|
| 15 (before) | 3 | 237 | 25.1 / 64 | 32.3 / 111 | 42.8 / 126 |
| **15** | **4** | 303 | 22.1 / 51 | 32.3 / 111 | 43.0 / 131 |
| 12 | 3 | 296 | 24.2 / 63 | 32.4 / 113 | 41.7 / 128 |
| 10 | 3 | 355 | 23.9 / 62 | 33.0 / 115 | 41.4 / 139 |
| 7.5 | 3 | 473 | 24.2 / 62 | 34.7 / 120 | 41.5 / 140 |
| 10 | 4 | 454 | 20.4 / 49 | 33.0 / 115 | 42.7 / 133 |

A fourth PUT gains only where the store's times are independent, as the fake store's are. It keeps the later repeats, so elsewhere it loses little but the money.
It is sent only for a commit that 32 writes or more wait for, which takes about 2,000 writes a second. So a lone write costs what it did.
