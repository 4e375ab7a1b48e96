# The store's client, and the fake store

A server may make 20,000 small Gets a second beside its commits, and in a benchmark the fake store shares
its machine and its disk. Both must be cheap, and the fake must be no kinder than its stated faults (`internal/lab/fakestore/faults.go`).
The figures here are single runs on a 32-core machine that was busy with other work.

## The cost of a Get

`BenchmarkRangedGet -cpu 1` reads 4 KiB, and counts the client and the fake store together.

| client | time | garbage |
|---|---|---|
| the AWS SDK's `GetObject` (6c7e4a3) | 241 µs | 45 KB |
| the AWS SDK's signer and `net/http` (d3b42ce, kept) | 117 µs | 19 KB |

Every other verb goes through the AWS SDK. We first tried to keep `GetObject` and cache its resolved endpoint;
the SDK writes to that value, and the race detector said so.

## A pool without a bound collapses

We guessed that a large idle pool was enough. With 20,000 Gets a second offered open-loop to the `hostile`
store, and a 1,200 KiB commit every 15 ms, it was not: the store ran out of file descriptors, 92% of attempts
failed, the client took some 25 cores, and 15 s of load lasted over six minutes (d06ff55).

Connections are now bounded, and Gets have their own (6be9fa4, and
`TestAFloodOfGetsIsBoundedAndLeavesRoomForPuts`). Three runs of that load, from cold connections, all finished:

| run | Get p50, p99 | write p50, p99 | client | store |
|---|---|---|---|---|
| any core | 34, 251 ms | 67, 212 ms | 5.4 cores | 4.3 cores |
| both on 12 shared cores | 37, 347 ms | 70, 221 ms | 4.8 | 3.6 |
| the same, with `GOGC=400` | 94, 8,875 ms | 96, 3,858 ms | 4.4 | 3.5 |

The last was probably crowded out by other work, but we did not show that. So 20,000 Gets a second cost
about nine cores and spoil the write p99: a cache must keep the rate well below that.

## The fake store's disk

Each PUT is one file that ends in a trailer, synced at once; a hedged repeat is a hard link. A log of
segments would need fewer syncs, but also its own compaction, and was not built. A neighbour's 4 KiB
`fdatasync` took p50 0.77 ms and p99 1.2 ms alone, and 0.73 ms and 6.5 ms beside 80 MB/s of commits,
which cost the store 0.7 cores. Kills are tested. Power loss is not: it relies on the file system
making a file's data durable no later than its length.

Where those stated faults leave room, we chose:

- Real work counts towards a request's drawn time, and does not add to it.
- A repeated PUT does not shorten its key's 404 window or its listing lag. Neither does a restart reveal fresh keys.
- A read that "may" be stale, or a key that may come and go, is so half the time.
- A batch delete is throttled by its keys. A prefix may save up one second's worth of requests.

`go test -v ./internal/lab/fakestore` prints each fault's measured rate beside its stated one.

## A real server

The conformance suite passed on Debian's radosgw (Ceph 16.2.15): one monitor and one `memstore` OSD on
loopback, with pools of size 1, a user from `radosgw-admin user create`, and an empty bucket. Then:

    AWS_ACCESS_KEY_ID=… AWS_SECRET_ACCESS_KEY=… COPPICE_TEST_S3=s3://conformance/suite \
    COPPICE_TEST_S3_ENDPOINT=127.0.0.1:17480 go test -run RealServer ./internal/storage/objstore/sockettest

It refused all ten forgeries of a signed request, but takes headers that were not signed ([access.md](access.md)).
One it refuses with 501, which the suite at first took
for a passing failure and repeated. The suite has not been run on AWS itself.

Over a socket, `go test` runs the suite on `hostile` with its windows cut to a tenth, to save a minute; the
full windows run in process, on a simulated clock. `COPPICE_TEST_SLOW=1` runs them over the socket too, and passed.
