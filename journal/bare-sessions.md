# Sessions without HTTP/2

**The problem.** 40,000 workers on 4,000 connections send 50 requests a second on each, so nearly every request and every answer is a frame
of its own. Under gRPC each passes through a transport goroutine and a stream goroutine, on both sides, each with cold caches. The load alone
took 65 µs an operation: 13 cores at 200,000/s. In its profile, system calls were only 22%.

**The options.** `bench lab`, 200,000/s offered, idle 32-vCPU machine, single runs:

| | commit | load, an operation | servers, an operation |
|---|---|---|---|
| one gRPC stream for each connection | 67fe9bd | 65 µs | 101 µs |
| the same messages after a 5-byte header (`internal/bare`) | 147164c | 43 µs | 89 µs |

The servers' figure also has the changes to folding and memory that lie between those commits.

Holding requests back to fill frames seemed to cost more latency than reads are allowed. That proved wrong: see [pacing.md](pacing.md).

**Why this shape.** A second protocol would have meant a second port, a second TLS set-up and a second place to check tokens. gRPC lets its
transport credentials take a connection over after the handshake, so a bare session comes in by the same port and certificate, and is handed to the
same interceptor and handler as a `grpc.ServerStream`. It is 200 lines. Every server still offers the session as plain gRPC, and the SDK falls back to
that behind a proxy.

**What it costs.** A client that also lists or uploads opens a second connection. There is no flow control but TCP's, which is enough for one stream.
The simulation has no sockets, so only the tests on real ones, and `coppice torture`, cover this path.
