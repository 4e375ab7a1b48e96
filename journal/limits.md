# Limits for each token, and changing keys

An attack with a project's token showed that one token could stop the others. Forty unfinished frames held 3.8 GB, even after the token was
revoked; 40,000 watchers slowed everybody; and pins could be neither listed nor dropped. [access.md](../docs/operate/access.md#limits-for-each-token) has the limits.
The options that lost below were only argued.

## Memory

Each token has one counter on each server. A session or a connection charges it through a `Holding`, which gives all back when it closes, so no path of
failure can leak a charge.

- **A framed stream** is charged when a frame's length is read, before its body.
- **gRPC** buffers a whole message before any of our code runs. A lower limit on a message's size would not do, since a connection has thousands of
  streams and a token any number of connections. Counting the socket's bytes would drift, with headers and pings. So `framing` reads the
  headers of HTTP/2's frames beneath gRPC and charges only DATA, and the gate gives each message back when it is done with it.
- **Answers** are charged too. One session that does not read could otherwise hold 4,096 files of 64 KiB.
- **Refuse, or wait?** Waiting for room would be gentler, but gRPC's half-read messages could then wait for each other for ever. The SDK retries a refusal.

## The committer

A cap on each token's rate would be met by an honest pipeline, and would waste an idle committer. Deficit round robin needs no number, and changes nothing
for a token that is alone. A flood can still fill each batch, which makes batches slower for all.

## Leases

An exact count would be a row for each token, changed by every commit that takes or ends a lease, the collector's too. Instead servers scan the two tables
when a token has taken leases, and add what they have let through since. The committer gives the refusal, after it has looked in the reply cache:
a server that refused by itself could say "did not happen" of a repeat whose first attempt had committed.

## Revocation

Connections are closed about 4 s after the token ends, and not at once, so that the outcomes of its last writes arrive. Closing them made a new
danger: the SDK dialled again twice a second, so 40,000 revoked workers would have been a flood of handshakes. It now backs off to a minute once all servers deny it.

## Keys

Secrets follow from a key, and S3's signatures need the secret itself. So a token can outlive a change only if the servers keep its key, or store its secret.
Storing secrets, encrypted, would put them in the bucket and would not help: whoever had the old key knows them already. So token keys are kept,
and each token records which one it uses. An old key opens no token that was made after the switch.

## Watchers, and what was measured

A limit alone was not enough: 4,096 watchers of a quiet directory each still looked at every change. They now share one sorted list of each commit's paths
(`server/touched.go`), and a token with many wakes them less often.

Each row is one run of `coppice bench lab --rate 20000 --entries 20000 --large-run 2000 --warmup 3s --duration 12s` against three servers with TLS on the
`hostile` store, while another token abused the first server. The machine was overloaded by other work, so the times are rough. No answer was wrong.

| abuse | write p99 | the abuser got |
|---|---|---|
| none, three runs | 102, 108 and 257 ms | |
| 40 unfinished frames of 64 MiB | 142 ms | 8 held, and 32 refused. The server's resident memory was 2.4 GiB, with garbage. |
| 40,000 watchers, with the limit alone (4675745) | 524 ms | 4,096, and 35,904 refusals |
| the same, with the shared list | 117 ms | the same |
| 3,000 writers without pause | 201 ms | about 575,000 writes in 17 s |

Within 5 s of its revocation each token held nothing. Of the 3,000 writers, which went on sending, 244 were told "outcome unknown" as their connections closed.
The keys were changed under `lab` at 5,000 a second, by nine restarts with SIGTERM: no answer was wrong, and the longest gap in writes was 752 ms.
With 40,000 workers on one token, at 20,000 a second, nothing was refused: each server counted under 1,400 connections and 300 KB.
