# What a mount's write costs a real committer

## The problem

Under 4,000 mounts a committer with no clients took 33,000 writes a second, at 87 µs of CPU each, and its loop was 86% busy. The same write took 29 µs in `BenchmarkCommit`.
So it seemed that only a redesign could reach 130,000. An earlier trial, which left out the rights, the origin, both leases' rows and the second check, had gained only 5 to 15%.

## How it was measured

A feeder (00d12ebf, removed by the next commit) plays four forwarding servers to one real server process on 4 cores, with the hostile store. It has 4,000 mounts, each with both leases and a poll, and 16,000 or 20,000 workers.
Those create, save and finish files of 100 bytes at depth 12. It is kinder than `lab`: it has no renames, no analysts and no followers to feed, and it checks only that no write is refused.
Runs lasted 10 to 16 s, beside other work. Equal runs differ by 20%, so gains are read from shares of a profile, and from counts.

## Where the 87 µs came from

These are all of 5a89e718.

| writes a second | | CPU, µs a write | the loop, µs |
|---|---|---|---|
| 126,000 and 129,000 | as many as it takes; commits of about 2,000 | 30, 29 | 7 |
| 76,000 and 85,000 | the same, but the machine was slow to find new memory | 43, of which the kernel has 14 to 17 | 12 |
| 40,000, six runs | commits of 600 | 42 to 53 | 7 to 9 |
| 40,000 | and 0.66 polls a write, half of which ask for three places | 62 | 8 |
| 40,000 | no such polls, but other programs on its cores | 38 | 15 |

- **At full load a real process costs what the benchmark says.** The 87 divided all of a server's time by its writes, at a quarter of that rate, on a full machine. That run was not repeated, so the next points are an explanation and not a proof.
- **Smaller commits cost half as much again.** Their writes share fewer nodes, PUTs and wake-ups.
- **Polls are counted in.** One takes about 25 µs here. Real mounts send one or two for each write, which makes them the largest single item. A quarter of that is the table's one B-tree of all grants.
- **A full machine doubles the loop's time,** since the loop waits for its slowest helper, or does that one's work.

**The roofline.** The loop's serial part, which sorts, records and seals, takes 1.3 µs a write. So cores are the limit, at 29 µs each: 138,000 a second on 4. Eight were not tried.
A write allocates 9 KB in 64 objects, and what it reads was last touched by another core, or long ago. So most of its time is cache misses, and no item is large.

## By kind of work

These are the mean shares of three profiles each, at 40,000 a second, scaled to the 45 µs of a middling run of the old code.

| µs a write | before | after |
|---|---|---|
| receiving, and sending the answer | 2.5 | 2.5 |
| decoding | 4.6 | **3.9** |
| checking, twice | 1.6 | **0.9** |
| planning and queueing | 1.8 | 1.7 |
| renewing claim leases, and counting their silence | 1.5 | **1.1** |
| the rows of two leases and the token | 2.8 | 2.9 |
| the reply cache | 1.7 | 1.8 |
| copying the path | 4.7 | 4.3 |
| walking it again, and deriving ids | 3.6 | 3.5 |
| the save itself | 5.8 | 5.9 |
| describing the entry | 1.7 | 1.6 |
| sorting, recording, sealing and compressing | 3.4 | 3.4 |
| PUTs | 2.6 | 2.7 |
| reloads | 1.4 | 1.3 |
| Go's collector and scheduler | 3.0 | 3.0 |
| checkpoints, idle polls and the rest | 2.6 | 2.8 |

## Each change by itself

| change | gain |
|---|---|
| An ordinary path is checked in one pass | 60 ns for 165; 1.4% of the committer. Every read and write checks paths. |
| Forwarded writes with the same token share its decoding | 1.1%, and most of the 9 allocations that went |
| Claim leases are counted by their ids, which are parsed outside the lock, and without `Sscanf` | 0.9%. Twice a second all writes of 4,000 mounts had waited about 9 ms for that lock. |
| A saved file's id comes from the memo | one SHA-256 fewer; within the noise |

Together that is about 4%, which a whole run cannot show. At full load, in turn, the old code took 76,000, 126,000 and 129,000 writes a second, and the new 130,000, 138,000 and 114,000. Those runs of the new code also lacked the second check: see below.
Through the SDK, `lab`, `bigdir` and `moves` cost the same, within a noise of 30%.

## Slow seconds

We expected checkpoints to cause them. At 40,000 a second the loop spent 1 to 5 ms on a checkpoint's replies, and 2 to 4 on adopting its reload. One batch in 22 s took over 30 ms.
Each second's write p99 was 58 to 81 ms, but for 108 where a checkpoint met a collection of Go's.
Runs with seconds of 400 ms or more were those with twice the usual time in the kernel, or with other programs on the same cores. A young server's heap grows by 400 MB a second, and [a virtual machine can be slow to find that](memory.md).
A write's median of 35 ms is the PUT and half a cadence, and [neither has more to give](three-puts.md). So nothing was changed.

## What failed, or was not built

| | |
|---|---|
| Leaving out the check of a bound write, since `Check` has passed it (f5a05bbd) | **It was wrong, and every test passed.** A server follows bases after `Check`, so on the committer's own server a path could pass the limit on length. There is now a test. It gained under 0.5%. |
| Reading a key's first 8 bytes in place (f565704d, undone by 0d847c0d) | The profile blamed the copy, but that was only the first to miss the cache. The same holds for much of the second walk. |
| Checking a path by three calls of `strings.Contains` | It took 195 ns, which is slower than looking at each name. |
| Remembering the rows of leases from one commit to the next | It could gain 4 to 5%. But a stale row would let a write through a fence. |
| Encoding the described entry by hand | It could gain 2%, for a second list of the entry's fields. |
| Counting less than 2 KiB for each save in a batch | The cap allows about 2,500 writes in a commit, or 160,000 a second. A loop that is behind does not wait for the cadence, so it binds nothing yet. |
| Editing in place; committers by subtree | Neither is needed for 130,000 of these writes a second, if the committer has cores of its own. [On a cluster](where-the-time-goes.md#what-stood-in-the-way-then) the loop was nearly full at 44,000. |
