# What a connection without a token may cost

**The problem.** The gate refuses a call on its headers, but gRPC holds up to 16 MiB of headers before the gate sees them. Nothing ended an idle HTTP/2
connection, an unfinished request to `coppice-s3`, or an unfinished form to the console, and nothing counted them.

**Options.** A limit for each protocol (`MaxHeaderListSize`, read timeouts, idle timeouts) mends only the cases that somebody thought of, and a read timeout
also ends an honest upload. A limit on all connections lets strangers lock clients out. Those were argued. What was built (c32012e) is a limit beneath all protocols,
on connections that have shown no credential: their number, their bytes and their age (`base/lobby`). gRPC's headers are limited too, for tokens' sake.

When it is full, the oldest stranger is closed, but not before it is a second old. Without that, thousands of workers that connect at once would evict each other
in mid-handshake. A keep-alive request renews a connection's time but not its turn, or strangers who kept asking would never be evicted.

Each row is one run against `coppice dev` with tokens and without TLS, on a busy machine. An idle server had 40 MiB, and `coppice-s3` 25.

| what is sent, and then nothing | before (534ab77) | after |
|---|---|---|
| 100 × 15 MB of unfinished HTTP/2 headers | 1,000 MiB | 49 MiB |
| 8,000 × an HTTP/2 preface | 457 MiB; all 8,000 open 38 s later | 289 MiB; 2,048 at most, none 38 s later |
| 6,000 × an unfinished framed hello | 6,000 open | 2,048 |
| 500 × 1 MB of unfinished headers to `--http` | 571 MiB | 56 MiB |
| 2,000 × an unfinished form to the console | all 2,000 open 35 s later | 256 at most |
| 8,000 × unfinished headers to `coppice-s3` | 150 MiB; all 8,000 open 38 s later | 69 MiB; 1,024 at most, none 38 s later |

The most that any run reached afterwards was 424 MiB, garbage included, with 6,000 connections of 15 kB of headers each.

The S3 gateway reads a request's XML after it has checked the signature, but before it calls us. So a connection's first request is allowed that document's length, up to 4 MiB.
200 unsigned documents of 4 MB left the process no larger.
