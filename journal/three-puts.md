# How many PUTs should race

[two-copies.md](two-copies.md) left a lone write at 23 ms with a p99 of 65 to 70, where 25 and 70 are the aim. On a busy machine the p99 went over in half the runs.
The fake store draws each request's time afresh, which flatters any race. So the options were also tried on two stores that do not.

One committer in simulated time, with no register. A PUT takes 30 ms at the median and 200 at the p99, and one in a thousand takes seconds.
On the *slow key* store the time is a function of the key, so a repeat gains nothing. On the *slow moment* store all PUTs that begin in the same 50 ms take the same time.
Each cell is one run: p50 / p99 in ms of 1,800 lone writes, and of 9,000 that arrive at random at 350 a second, which is the lab's mean load.

| PUTs at once | repeated at the percentile | cadence, ms | PUT/s | independent: lone | loaded | slow key: lone | loaded | slow moment: lone | loaded |
|---|---|---|---|---|---|---|---|---|---|
| 2 (before) | 50 | 15 | 214 | 19 / 60 | 29 / 66 | 20 / 95 | 32 / 108 | 17 / 93 | 40 / 117 |
| 2 | 30 | 15 | 271 | 19 / 53 | 29 / 63 | 19 / 82 | 32 / 98 | 17 / 90 | 38 / 119 |
| 3 | 90 | 15 | 221 | 15 / 56 | 25 / 69 | 19 / 88 | 32 / 118 | 18 / 102 | 44 / 154 |
| **3** | **70** | 15 | 264 | 16 / 53 | 26 / 64 | 20 / 92 | 32 / 108 | 18 / 97 | 43 / 125 |
| 4 | 98 | 15 | 273 | 13 / 47 | 22 / 53 | 19 / 76 | 32 / 106 | 18 / 129 | 47 / 170 |
| 2 | 50 | 12 | 267 | 19 / 60 | 30 / 66 | 20 / 88 | 33 / 117 | 17 / 90 | 39 / 120 |
| 2 | 70 | 10 | 263 | 20 / 74 | 31 / 75 | 19 / 95 | 32 / 100 | 18 / 95 | 40 / 125 |
| 3 | 95 | 12 | 262 | 15 / 57 | 24 / 65 | 20 / 85 | 32 / 114 | 18 / 111 | 45 / 158 |

0fba283 made the PUTs of the second row, so 271 a second is the budget.

- **Four at once wins on the fake store, and would be the wrong choice.** It leaves nothing for later repeats, which are all that helps in a slow moment. The p99 is then 40% worse.
- **Three gains 3 ms where times are independent, and loses at most 3 ms and 7% of the p99 where they are not.** It is used, with repeats at the 75th percentile for some slack in the budget.
- **A faster cadence gains nothing.** The guess was that it would, since a write waits half a cadence. But commits are published in order, so more of them in flight means more chances to wait for a slow one.
  That wait and the half cadence are the 10 ms between a lone write and a loaded one.

The third PUT is the hedge's first repeat of the first key, sent with no delay. So it obeys the hedge's budget, and is left out on a congested link, on a store that is fast anyway, and for a commit over 256 KiB.

With three real servers on three cores of a busy machine, and 400 lone writes through a follower:

| | p50 / p99 in ms, two runs | PUTs a write |
|---|---|---|
| two at once | 23.5 / 76, 24.1 / 70 | 3.25 |
| three | 20.4 / 63, 20.4 / 62 | 3.6 (0fba283: 4.1) |

A commit that many writes wait for has since been given [a fourth PUT](where-a-commit-waits.md), at a higher budget.
