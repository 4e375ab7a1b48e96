# Where a commit waits

## The problem

[Through 4,000 mounts](where-the-time-goes.md) a commit took about 50 ms, against a limit of 23, and a new file waits for two. A read spent 7 ms in its server, against one round trip of 2.
Nobody had timed the stages between.

## Method

A trial build (b5cf74bf) logs each stage of one request in four, and has a switch for each change. `internal/base/stage/run.sh` there runs it. No timer was kept in the product, since the counter `commit_loop_us` and the store's metrics already show the two stages that vary.

    coppice bench lab --via ghost --frontends 600 --rate 6000 --workers 3000 --rtt 2ms --allow-other --servers 5 --entries 30000 --large-run 10000

Five servers were given the gap between messages that 18 have. Runs took 11 s, on 32 quiet cores, in turn, and had no audit. No answer was wrong.
The changes act on different stages, so each one's gain is read from its own.

## Where the time goes

These are ms for one write of a mount, in the middle run of three. Means add up; the others do not.

| stage | the least | before: mean | p50; p99 | after: mean | p50; p99 |
|---|---|---|---|---|---|
| waiting for a batch | 0 | 7.7 | 7.9; 15 | 4.6 | 4.5; 13 |
| the batch is applied and sealed | 0 | 2.8 | 2.8; 6 | 3.5 | 3.2; 7 |
| the first of its PUTs is stored | | 19.9 | 17.2; 54 | 17.0 | 15.0; 42 |
| waiting for an earlier commit's PUT | 0 | 1.4 | 0; 25 | 0.6 | 0; 16 |
| waiting for the swing under way | 0 | 0.2 | 0; 3 | 0.1 | 0; 3 |
| the swing, with a sync of 0.6 | 2.6 | 4.4 | 4.2; 8 | 4.3 | 4.1; 8 |
| **in the committer,** with packing and answering | | 37.0 | 35.2; 70 | 30.3 | 28.9; 58 |
| from the follower and back | 2 | 6.4 | | 5.3 | |
| from the mount and back | 2 | 2.8 | | 3.3 | |
| **a commit, as the mount sees it** | | 46.2 | 44.8; 82 | 38.9 | 37.7; 68 |
| a read: waiting for the next request for the root | 0 | 1.9 | | 1.2 | |
| that request | 2 | 3.7 | 3.4; 9 | 3.7 | 3.4; 8 |
| waiting for the replay | 0 | 0.1 | 0; 1 | 0.1 | 0; 1 |
| **a read, as the mount sees it** | 4 | 9.9 | 9.8; 18 | 9.0 | 8.8; 15 |

Too few writes were parked, or left for a later commit, to give a figure: under one in 900 for each reason. At 67 commits a second nothing comes near the bound on those in flight.
The limit of 23 ms leaves out the cadence and one of three round trips, so this design cannot reach it.

| three runs each | before | after |
|---|---|---|
| the ghosts' write p50 | 105, 102, 104 | 87, 87, 91 |
| write p99 | 293, 261, 283 | 246, 245, 262 |
| read p50 | 24.6, 23.7, 24.1 | 21.8, 21.6, 23.4 |
| read p99 | 206, 160, 163 | 146, 150, 158 |
| PUTs a second | 236, 236, 236 | 301, 302, 301 |
| bytes of metadata a write | 3,091, 3,229, 2,976 | 3,399, 3,338, 3,503 |
| servers' CPU, µs an operation | 1,166, 1,100, 1,109 | 1,252, 1,265, 1,320 |
| the SDK at 44,000 a second on 3 servers: write p50 | 45.8, 46.3, 46.1 | 42.8, 41.0, 42.0 |
| its write p99 | 102, 98, 101 | 88, 85, 94 |
| its bytes of metadata a write | 1,212, 1,211, 1,202 | 1,459, 1,441, 1,448 |
| its servers' CPU, µs an operation | 113, 106, 111 | 114, 102, 118 |

## Each change by itself

| change | gain | price |
|---|---|---|
| **A batch goes back to the queue,** twice at most, for what has arrived while it was applied | 2.4 ms a commit through ghosts, and 1.4 through the SDK. It is nearly the loop's time, so it grows with the load. | The loop is 20% busy, and not 17%. A commit's time may precede the arrival of a write by a cadence. |
| **Four PUTs race** for a commit of 32 writes or more | 3.7 ms, and 12 of the PUT's p99 | 28% more PUTs, and 10 to 20% more bytes |
| **Half the gap** between a server's messages to the leader | 0.7 ms a read and 1.1 a commit, with 18 servers; nothing with 5 or fewer | about 0.15 of a core for each server, if the added CPU above is all its own: the SDK's runs lack this change, and show none |
| **A core for every 32 jobs** of a batch, and not 96 | The loop is 15% busy, and not 20%, in two runs. Latency gains under 0.5 ms here. It is not in the tables above. | none that shows |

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
One worker on a busy machine had a p50 of 32.6, 24.1 and 21.9 ms before all these changes, and 30.5, 25.9 and 22.5 after, with as many PUTs.

## What a mount does in turn

A new file in a held directory takes one read, for its name, and two commits. No mend since 2802e2b1 has added to that.
`BenchmarkCommit/mount` takes 35, 29 and 39 µs a write against 35, 34 and 39 then, with the same allocations. Four real mounts made 2.3 reads and 1.07 writes an operation with either, for 1 to 4% more CPU now.
Their servers took 10 to 15% more at 1,000 operations a second, in four pairs of five on a busy machine. Profiles showed no cause. A server that gets a core more often also wakes more often, so that may be the machine; it is open.

**The write p99 is a cold path, and not a slow commit.** With 4 ms between machines, 10 to 18% of creates and renames found their directories not held, as after a run has moved.
Such a create makes about 15 reads in turn. A rename walks its path twice and makes about 24, so its p99 was 480 ms where a commit's was 85. A millisecond of a read is thus 20 of that p99.

## Wrong guesses, and what was left

| | |
|---|---|
| A shorter cadence | At 10 ms, the 3 ms that the queue and the loop saved went to waiting for earlier PUTs and swings, all but 0.8, for 42% more PUTs. That was one run on a noisy host; the model agrees. |
| Replaying a commit while it is stored (`replica/early.go` in b5cf74bf) | It works, and takes away the wait for the replay. But that is 0.1 ms of a read, even at 22,000 writes a second, and 0.3 on a full machine. It does not pay for a second, unconfirmed state. |
| Requests for the root 1 ms apart | 0.6 ms a read against 3.6 ms apart, on a full machine, where 1.8 ms apart gains 0.7 on a quiet one. The two were not compared on one. |
| Parked writes, the register's sync, and swings that wait for each other | Together they are under 1 ms. |
| The committer's CPU | Its profile under 4,000 real mounts is flat: applying 30%, taking in forwarded requests 17%, answering polls 5%. The largest items of applying are the copy of the path and the save, at 8% and 7% of the whole. Nothing was gained. |

**A slow machine undoes all this.** On separate machines, a committer whose host took 5 to 13% of its time needed 1.6 times the CPU in every function. Its loop was 90% busy, it made 46 commits a second, and the write p50 was 190 to 290 ms.
Later in that run a quiet machine took over, and gave 103 to 118 ms by the second, where 2802e2b1 had given 128 on it. That build lacked the last change above, and had other gains too.

What is left of a commit's 39 ms is 17 for the store, 8 for the cadence and the loop, 6 for three round trips, and about 7 in waking goroutines, relays and syncs.
