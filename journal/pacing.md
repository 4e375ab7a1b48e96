# Fewer frames: a busy server sets a pace

**The problem.** At 200,000 operations/s the machine was full, and a whole-system profile (`perf record -a`, f65eb26) put 27% of all samples in the
kernel, nearly all in `write` and `read` on clients' sockets. With the goroutine hand-offs around them, frames took about 11 of the 25 busy cores.
A `write` of 200 bytes cost 12 µs, since with 4,000 connections each finds its socket cold. Nearly every frame held one request or one answer.

[bare-sessions.md](bare-sessions.md) had dismissed holding requests back as too slow for reads. That was a wrong guess: the 20 ms limit on reads is
for 20,000 operations/s, where there is no need to hold anything.

**The design.** Each server takes its rate of requests four times a second, and derives a *pace*: nothing up to 2,000 requests/s a core, and 30 ms
from 6,000. It tells its clients in every frame. After sending a frame, either side rests for that long, and what arrives meanwhile goes in the next.
As in Nagle's algorithm, nobody rests unless another request is under way on the same connection, so a program that asks one thing at a time
is never slowed. Nor does a well-filled frame earn a rest. The rule is `api.Rest` (4d79d3e).

**How long.** `coppice bench lab --workers 40000 --rate 220000 --duration 30s` on an idle machine, one run each, with `api.MaxPace` changed:

| longest pace | CPU µs an operation: servers + load | write p50 | write p99 | read p50 | read p99 |
|---|---|---|---|---|---|
| none | 77.5 + 42.9 | 85 | 264 | 15 | 223 |
| 15 ms | 76.4 + 41.8 | 85 | 254 | 19 | 192 |
| **30 ms** | 73.5 + 37.0 | 95 | 244 | 32 | 200 |
| 45 ms | 70.4 + 34.8 | 110 | 262 | 44 | 191 |

That is 8% of the CPU, where a paper estimate had said 20%. But the gain grows with the load, as the pace caps the frames and not the requests: at 400,000
operations/s `lookups` went from a p99 of 508 and 485 ms (e3ac1d3) to 272 and 205. Beyond 30 ms the wait costs the tail more than the CPU gives it.

**What it costs.** On a busy server, a connection with several requests under way sees up to 60 ms more for each; the median read goes from 15 to 32 ms.
Below 24,000 requests/s on a server with 12 cores or more, nothing changes.

**In the same spirit,** a server that forwards writes faster than it can send them one by one lets them gather for 2 ms (ae1d87f).

**Considered, and not built.**

- Deriving the pace from latency or from the queue. The pace adds to both, so it would feed on itself.
- Letting writes go at once and reads wait to ride with them. On paper that saves as many frames at 200,000/s, but puts no cap on them.
- Generated protobuf codecs. Encoding and decoding are 12% of the CPU, most of it allocation and cache misses that they would not remove.

**Failed.** Profile-guided optimisation of the binary, from profiles of the same run: 62.8 + 35.8 µs against 63.1 + 35.8, at 240,000/s. The time goes
in cache misses, not in calls.
