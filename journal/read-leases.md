# Read leases

## The problem

The first mount spent one request on a path by reading the caller's memory to see which path was meant, and offered `--cache` for the rest. Five known
issues were stale answers from one or the other. Without either, a path costs a request for each element: 11.9 on the paths of `bench lab`.
[The design](../docs/design/read-leases.md) is described elsewhere. This is how it was chosen.

## Where names are kept

Prototypes on go-fuse over memory, at depth 12, on four cores of a busy machine:

| the kernel keeps | trips to the mount | one `stat` | a second, 16 threads |
|---|---|---|---|
| nothing | 12 | 700–1,230 µs | 14,000–15,000 |
| directories | 1 | 69–74 µs | 164,000–192,000 |

So the first plan gave the kernel timeouts within the lease, and had a recall wait for them. Three real mounts, at a tenth of the real times:

| case | stale answers |
|---|---|
| no fault | 0 of 195,744 |
| 47 random stops | 0 of 170,780 |
| the writer does not wait (the control) | 43,386 of 88,720 |
| a stall between the look at the clock and the reply | **2,646** of 103,448 |
| such stalls, with kernel timeouts of 0 | 0 of 26,932 |

Random stops found nothing, which is why the test of three mounts stops one at exactly that point.

Kernel timeouts are relative. Three guards against a late reply were built: a second process that a kernel timer kills, a signal handler that zeroes the
timeouts, and a helper process that alone is given timeouts. Each gave no stale answer in about 3,000 stops and freezes. But the kernel starts a timeout
when the *asking* thread next runs. With a starved caller the first two were wrong 108 and 116 times in 125, and with a starved mount the third 26 times.
At full scale, idle-priority callers beside 16 busy loops got 6 stale answers in 118 moves. So the kernel keeps no names, and a deep `stat` costs 94 µs of CPU and not 11.

| also rejected | why |
|---|---|
| The last element's lookup proves the path. | `O_PATH`, `readlink` and a create get stale answers with no request at all. |
| Invalidating a name in the kernel | It blocked for 1.9 s behind a slow `mkdir` in that directory. |
| `FUSE_NOTIFY_INC_EPOCH` | It takes 8–22 µs, but the next walk unmounted a file system that was mounted inside. |

## The protocol

These were argued, or shown by the model. The losers were not built.

| question | chosen | the other way |
|---|---|---|
| What is leased? | A path. The committer reads no block to grant one, the receiving server checks rights by path, and a recall covers a subtree, so a directory that leaves a token's reach is forgotten with all beneath it. Absent names fit too. | An id. Moving an ancestor would recall less, but each grant needs a lookup that may be cold, and rights go stale. |
| When is it granted? | After the read, by a later poll. It covers reads from the newest applied version on. So a cold directory costs a second request on a busy tree. | With the read. Every cold lookup would then go to the committer. |
| What does a new committer know? | One row for each mount. | Nothing, and it waits a term: each failover would hold moves of directories for 4 s, even with no mount. |
| How does a mount's own write avoid a recall? | It names the paths that it has given up, and the last notice that it saw. | Exempting the writer's client. A write whose outcome is unknown may land after the mount has the place again (`RETURN_ALL` in the model). |
| When does a lapsed lease stop counting? | When the removal of its row has committed. That costs the waiting move one more commit. | At the timer. A mount whose clock stood still could then write by a stale lookup (`UNFENCED`). |
| What renews a lease? | A poll, but only up to a term after the oldest order that it has not acknowledged. | Any poll. A mount whose answers are lost would hold a move for ever. |
| What if a mount has too many places? | It gives all up and starts afresh, at 2 MiB or its share of 256. | Evicting the oldest, which are the top directories. |

The model's first bounds, two moves and four polls, had not finished after 100 s. One move and three polls take 2.7 and 4.1 million states, and 14 s
for all twelve runs, and still catch all ten planted mistakes.

## 4,000 holders

The wait of a move whose directory all of them hold, on the `hostile` store. A write that waits for nobody takes about 50 ms there.

| setting | case | the move |
|---|---|---|
| simulated time, 1 ms each way, one run (`go test ./internal/engine/leases -run Thousands -v`) | all alive | 56 ms |
| | just after a change of committer | 149 ms |
| | one is dead | 4.22 s |
| real sockets, with the caches and three servers on four cores of a busy machine (`go test ./internal/sdk/lease -bench Move`) | all alive; three runs of five moves | 145, 155, 167 ms |

Idle, those 4,000 caches and the servers took 0.86–0.90 cores together, or 220 µs a mount each second. The committer's own share was not measured. Idle polls
fall due on a grid of 100 ms, so it reads the register ten times a second for all of them.

A wrong guess: that most of this was the three pings that a client sends during each poll. Without them (commit 33d176b3) it took 0.78, 0.80 and 0.91 cores, in runs
that were not alternated, and a silent server would have been noticed a second later. So they stay.
