# Cheap sessions

**The problem.** At 0fba283 and 200,000 operations a second, serving connections took 37 µs of the servers' 85 for each operation, and the committer's apply took 7 a write.
Each session had two goroutines and a timer, and each frame woke a core on either side.

**The budget,** in µs for each operation of `lab`, summed over three servers. The last column is from one `perf` profile of 191ed00d on 32 cores, at about 150,000 a second. The machine was shared, and replay held the rate down.

| stage | 0fba283 | roofline | 191ed00d |
|---|---|---|---|
| clients' sockets | 13.7 | 13 a frame on 4,000 connections, so about 5 | 8.2 |
| Go's scheduler, and the pool | 10.9 | under 1 | 3.7 |
| session code and access checks | 7.2 | 1.3 | about 5 |
| protobuf, in and out | 6.5 | 0.5 | 4.8 |
| lookups (half of all operations) | 5.6 | 1 | 5.4 |
| the load generator | 43 | 12 | 32 |

## The changes

| | commit | gain by itself |
|---|---|---|
| One epoll set for all framed sessions, and a pool of workers. No second read that finds nothing. A frame's lookups are one task. | 191ed00d | the table above; 172 against 145 µs in one pair of overloaded runs on four cores |
| A lookup by id walks to its base once, and not three times. | c79e40ea | One walk is 2.5 to 4% of the servers' CPU under mounts, so about twice that. It was not timed alone. |
| A request is counted on the wire and charged, and only then decoded. | a28676e2 | The reflection that it replaced was 2.3% under mounts, and 0.9% in `lab`. |
| Read indexes are up to 4 ms apart, by the number of requests under way. | a28676e2 | See below. |
| A new worker grows its stack once. | a28676e2 | Copying stacks was 3.7% at a low rate. |
| A path is looked up from the one before it. | 90f1d9ab | 12 steps and not 78 for an S3 request, which were 5% of the servers' CPU. |

Under 16 mounts at 16,000 a second the servers went from 418 µs an operation, with only 11,000 answered, to 310. The mount had meanwhile halved its requests, so that is no fair measure of these changes.

**Why not a library.** gnet, nbio and netpoll want the listener, and ours is shared with gRPC beneath `crypto/tls`. A prototype with loops of its own, on a 2 ms tick, saved 10 µs but had no TLS
and no back-pressure. Here an adopted socket is still a blocking `net.Conn`, and only the read between two frames returns at once. A task that blocks gives up its place in the pool.
The descriptor is duplicated and the original closed, or Go's own poller would still wake for each packet.

**The read index.** At 2,500 operations a second through mounts, gRPC between servers, Raft and the wake-ups around them took about 45% of the servers' CPU. A gap that follows the *rate* of reads would be
wrong: 32 threads that each wait for an answer would drive it up, and then get a quarter as much done. So it follows the requests under way, and stays as it was below 128 of them.

**The pace** was up to 30 ms however few the sessions. A mount's call makes several requests in turn, and its frames fill in 2 ms. So the pace is now no longer than keeps a core to 3,000 frames a second.

## What stands in the way of 300,000

On a quiet machine `lab` at 250,000 took 60 µs in the servers and 38 in the load (b1fdb1eb). So 300,000 needs 30 of the 32 cores, and it collapsed.

- **Frames,** about 18 µs on both sides together. 4,000 connections at 75 requests a second put 2.5 requests in a frame, and a pair of frames costs 46 µs of system calls. Nearly all is the kernel's loopback TCP on cold sockets.
  A longer pace would fill them, at the cost of the p99.
- **Protobuf,** about 9 µs on both sides. Generated codecs might save half. They were not tried.
- **Lookups** miss the cache at nearly every level.

`lookups` was not measured at its target.

## The S3 endpoint

A plain router was not built. In `lab --via s3` at 2,500 a second on four cores, the endpoints took 1.2 cores, the servers 1.3 and the load 0.4. The gateway and its web framework were 31% of the endpoints' share,
and a router would keep about 7 points of that for signatures. So it would save a tenth of the whole, and not the two thirds that 60,000 a second needs. Go's collector was 10% of the endpoint, which now runs with `GOGC=400`.
Decoding the twelve entries of each key's path was 7%.
