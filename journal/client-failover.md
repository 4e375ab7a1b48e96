# How a client retries, and when it leaves a server

A committer's failover stops every write at once for 0.2 to 0.6 s. Writes must resume within about 50 ms
of its end, yet 40,000 waiting workers must not take the CPU that the election needs. And a client must
leave a paused server within a second, yet not when the whole machine is merely busy.

## Retries: one scout for each connection

The first SDK (810e4d1) retried each request on its own, every 25 to 50 ms. By arithmetic that is a million
refusals a second from 40,000 workers. Since 411be09 one request of a connection, the scout, retries at that
pace. The others wait 125 to 250 ms, or until the scout is done.

`TestFailoverIsNoticedSoonAndCheaply` has 100 writers on one connection sit out a 600 ms failover, against
scripted servers in simulated time. Three runs each:

| | attempts | all done within 75 ms of its end |
|---|---|---|
| each on its own | 1,988 to 2,020 | yes |
| one scout | 578 to 586 | yes |

On a real cluster the others also wait for the scout's commit, which adds one write's latency to theirs.

## Silence: make before break

While answers are awaited, 300 ms of silence brings a ping, and 500 ms more brings doubt. Dropping the
session then was rejected without a trial: on a busy machine thousands of clients would drop good sessions
and put their writes in doubt. Instead a doubted session stays in use while the client dials another
server, and is left only if that one greets first (`TestNobodyMovesWhenAllServersAreBusy`). A timer that
fires over 50 ms late blames our own process, and each doubt doubles the wait for a few seconds.

One wrong guess: the SDK counted `MaxInFlight` in requests, while the server also counts their bytes and
stops reading, pings included, at 8 MiB. A large `put -r` on a slow store would have made a healthy server
look dead. It was found by reading the server; the SDK now counts with `api.Slots` (66d3083).

`bench lab` at 66d3083 (5,000 operations a second, 4,000 workers on 400 connections, 10 s, `hostile`, a fold
every 4 s), one run each on a machine whose load average was 30 to 38. No errors, no wrong answers:

| the committer is | longest gap in acknowledged writes | write p99.9 |
|---|---|---|
| killed | 187 ms | 291 ms |
| paused | 517 ms | 893 ms |
| stopped with SIGTERM | 82 ms | 187 ms |

The paused server's own clients wait out the 800 ms, which is the p99.9 of that row.

## What was not done

Each request passes from its caller to a sending goroutine, so that a caller is never stuck in a stream's
flow control past its deadline. At 20,000 operations a second on 4,000 connections that goroutine was 11% of
the load's CPU, and 7 of those 11 were gRPC's `SendMsg`, which a caller would pay just the same. So it stays.

Clients do not return to a server that comes back: it gets only new connections, and those that leave another.
