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
