# A schedule that repeats from its seed

**The problem.** CI runs about 4,000 simulated schedules. A seed fixed a schedule's settings and faults, but not the order of its goroutines, so each run was 4,000 new trials.
A bug that shows once in 10,000 schedules then refuses one change in three, whoever made it. Seed 2778 refused one on the files of 2802e2b1, which had passed before.
And such a failure could not be had again, to look at it or to see it mended.

**What was chosen.** The tests build their own program once more, with some twenty small edits laid over Go's runtime by `go test -overlay` (`internal/lab/seeded`).
Nothing installed is changed, and no released program is built so. A commit whose schedules have passed once passes them again. A change of the code still makes new trials, but its author meets them first.

| what Go leaves to chance | what the seeded runtime does |
|---|---|
| The order of ready goroutines depends on the runtime's own, and on a queue that overflows at 256. | A bubble's goroutines have the global queue to themselves. A coin decides whether one that is woken runs next or last. |
| `select`, timers of one instant, `math/rand/v2`. | They draw from one counter. |
| Preemption after 10 ms, and a mutex's starvation after 1 ms, both by the real clock. | There is none. |
| The collector stops goroutines, and empties pools. | It runs only while the whole bubble is blocked, and leaves pools alone. |
| Each map and each process has its own hash. | There is one hash. Where an iteration begins depends on the counter, but does not advance it, so that a library's first use changes nothing. |
| A map of pointers, such as a context's children, is in the order of addresses. | All such keys have the hash 0. That is a linear search, which the profile does not show. |
| A `select` starts its timers in the order of their channels' addresses. | Channels are numbered. |
| Servers read their CPU time, and clients store the machine's name. | Both are fixed. |

The last but one was missed at first, and 5 schedules of 20 differed. Printing each draw with its callers, in two runs, showed it at the first line that differed.

## Other options

| option | verdict |
|---|---|
| `GOMAXPROCS=1`, `asyncpreemptoff=1` and a seeded `crypto/rand`, on Go's own runtime. | We had the first and the last. No setting seeds `select` or maps, or stops preemption at calls. |
| Reach the runtime's generator by `linkname`, which needs no second build. | Not built. The generator is shared with caches that fill by chance, and the rest of the table would remain. |
| A process for each schedule, with a fixed heap, so that addresses repeat. | Not built. The runtime's own allocations depend on its threads. |
| Run fewer schedules in CI, or repeat a failed one. | Both hide bugs. |

## What it costs

- One more build of the simulation and all that it imports, about 4 minutes of CPU from an empty cache, and the same again for the race detector.
- The edits are for Go 1.26. With another, or one in the module cache, which cannot be overlaid, schedules run as before and say so. Only `.ci/run` then fails.
- Goroutines no longer change places in the middle of a computation. That happened only after 10 ms or in a collection, and the coin gives far more orders than Go's queue did.
  Each of the 21 planted bugs is still caught. `.ci/nightly` also runs schedules with `-unseeded`.
- The user's name is stored in commits, so a schedule may differ between users. Processors without AES instructions hash in another way.

A schedule has become cheaper: seeds 1 to 100 took 17.8 s of CPU for 23.7 s, side by side, once. Goroutines start with 16 KiB of stack, and the collector runs less often.
The rest of the profile is flat. Its largest items were the search for a rolled-back register, at 8%, and `Sscanf` in the parsing of keys, at 2.5%, which is gone.

## What the schedules found

These are the campaigns that ran to their end, beside those of CI. Each row is of later code than the one before.

| code | ordinary | small nodes | harsh | replicated | failed |
|---|---|---|---|---|---|
| 0aa58cc9, on Go's own runtime | 300 | 120 | 200 | 210 | 0 |
| the first seeded runtime, from seed 1 | 3,500 | | | | 0 |
| from seeds 1 and 10,001 | 9,500 | | 1,166 | 700 | 1 |
| with whole pins, from seed 20,001 | 4,500 | | 1,500 | | 0 |
| with leases that outlast a failover, from seed 1 | | 120 | 200 | 210 | 0 |
| with announcements, from seeds 30,001 and 40,001 | 4,500 | 1,125 | 1,500 | 3,000 | 0 |

That is 32,351 in all. The failure, seed 11,763, repeated at the first try. It was [a late pin](bugs/a-late-pin-held-only-anothers-directory.md), which CI had met at seed 300.
The mend changed the code, so that seed no longer shows it, and a test of its own does.
Seed 2778 was [a checkpoint that waited for a collected commit](bugs/checkpoints-waited-for-a-collected-commit.md). Its cause was read from its stacks, and then brought about in a test.
On the last row's code, 240 schedules were each run alone and among others, and made the same number of choices and the same counts.

The same run of CI had ended seed 12 after five minutes. That was no livelock. The schedule was in its audit, which is near its end, and had started 15,500 goroutines, where the eleven before it averaged 11,400.
The six that could run had not yet begun. It had had no processor.

**Not done.** The other packages in simulated time still run on Go's own runtime, so they can still fail by chance. All 35 passed once more beside CI, and the seven nearest to leases and commits five times each.

## Simulated time under the race detector

Each such package has one thread there, so the suite took as long as its longest package. The profile is the detector's own, and flat.

| change | result |
|---|---|
| `-parallel 1`, `GOGC=400`, and clearing the shadow memory in place. | Nothing: 19 to 20 s of CPU for some tests of the register with or without, and 34 s against 35 to 39 s for one of collection. |
| Keys are parsed without `Sscanf`. | Parsing had been up to 12% of the tests of recovery and backups. The gain was not timed. |
| `.ci/in-shares` deals a long package's tests among processes. | The suite took 743 s, and 1,147 s in the whole run before. That is one run of each, and other things changed too. |
