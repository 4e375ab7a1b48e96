# Names in the kernel

## The problem

A path of depth 12 costs twelve round trips to the mount, even when every answer is from memory. They are most of the cost of a `stat`.
The kernel can keep a name for a while, but not exactly, so this is a switch that is off.

## Why it cannot be exact

A timeout is relative, and Linux starts it when the thread that asked next runs. A prototype with a timeout of 8 ms, a lease of 60 ms and a margin of 28 ms gave these stale answers for so many faults:

| fault | no guard | late answers are voided | that, and only a helper gets timeouts |
|---|---|---|---|
| a stall planted between the look at the clock and the answer | 443 of 456 | 0 of 384 | 0 of 196 |
| the mount is stopped or frozen at random | 29 of 3,587 | 0 of 3,597 | 0 of 2,993 |
| the caller is preempted | | 116 of 125 | 0 of 124 |
| the mount and its helper are preempted | | 0 of 125 | 26 of 125 |

At full scale, idle-priority callers beside 16 busy loops got 6 stale answers in 118 moves, and none with the helper. So the helper, which we call the walker, changes whose starvation matters,
from any job's to the mount's own.

## Voiding a late answer

| way | verdict |
|---|---|
| A second process writes such answers, and a timer kills it. | It worked, at 19 µs an answer. It is one more process. |
| A timer's signal runs a handler that zeroes the timeouts. | It worked, at 8 µs. The handler must be assembly, for each processor, behind the Go runtime's back. |
| A timer kills the walker. | Wrong: once the mount has read a request, its sender waits for the answer even if it is killed, and then starts the timeout. |
| **The kernel zeroes the timeout itself.** | Chosen. An AIO poll of a timerfd completes into a ring in our memory, and `writev` takes the timeout from that very word. It is plain Go, and needs no thread to run. |

## Recalls

Invalidating a name waits for its directory's lock, which a write that waits for this recall may hold; it blocked for 1.9 s behind a slow `mkdir`. `FUSE_NOTIFY_INC_EPOCH` unmounted a file system
that was mounted inside. So a recall just waits until the names have expired. The walker's report says when their timeouts began, which makes that 1.03 s and not the timeout plus the margin.
A poll therefore has two serials: the last notice that has arrived, and the last that has been obeyed. Without the first the committer repeated the recall as fast as the mount could poll.

A name is given only while the lease lasts 2.25 s more. With polls that are held for a second, as little as 2 s of the term is left at times, so such a mount polls four times a second.

A longer timeout would save more, but an analyst's move of a busy run has to take under 2 s.

## How it is checked

Every third seed of `lab/twins` has the switch on. Its stall then falls on an answer to the walker. The planted bugs `late-timeouts` and `skip-kernel-wait` are caught.
The first was not, at first: the test's one program was itself waiting for a server, so nobody looked during the stale second. `model/leases.pml` has the late acknowledgement.
