# What faults cost

These are the runs behind [the manual's table](../docs/operate/faults.md), and the rules that they tested.

| what goes wrong | write p99, ms | read p99, ms | what the others see |
|---|---|---|---|
| `batches`: 16 clients with the workers' token create files, 1,000 to a transaction | 69 → 94 | 8 → 46 | No second is bad. The storm gets 14,000 files a second. |
| `batches-own`: the same, with a token of their own | 72 → 73 | 7 → 18 | No second is bad. The storm gets 20,000 files a second. |
| `find-own`: one search of a million files, again and again | 67 → 77 | 6 → 12 | No second is bad. The storm gets 310,000 files a second. |
| `finds`: 16 such searches, with the workers' token | 1,475* → 228 | 942* → 19 | The last bad second is the 11th*. The storm gets 530,000 files a second. |
| `creates`: 3 clients with the workers' token have 1,000 creates each under way | 77 → 225 | 11 → 82 | The last bad second is the 9th. The storm gets 23,000 files a second. |
| `slow-path`: the committer's requests to the store take 1 s more | 66 → 2,163 | 4 → 1,565 | The last bad second is the 4th. |
| `stutter`: the committer runs for 50 ms in every 500 | 67 → 881 | 5 → 573 | The last bad second is the 4th. |
| `stutter-other`: another server does | 68 → 1,044 | 6 → 909 | The last bad second is the 4th. |
| `throttle`: the store takes 30 PUTs a second under each prefix | 63 → 502 | 5 → 61 | The last bad second is the 9th. |
| `slow-store`: the store is ten times slower for everybody; the lead stays | 66 → 1,540 and 2,671 | 4 → 1,016 and 2,294 | The last bad second is the 12th. |
| A mount dies every 3 s. | | | Workers see nothing. Names, clones, listings of open files and `View.Stat` above them take a p50 of 3.3 s, and at most 4 s. `stat` on a mount does not wait, and `coppice stat` waits 0.5 s. |
| One mount is cut off. | | | Those calls wait only in the 4 s after its last sign of life. |
| A lock's holder dies. | | | Its waiters wait 8 s. Each waiter that dies within 4 s of its turn adds up to 8 s: 13 s in all at a death every 3 s. |
| A mount is frozen or cut off for 15 s while it holds a lock. | | | Its calls wait, and none fails if [nothing came between](../docs/guide/rules.md#when-a-holder-dies-or-is-cut-off). Otherwise the holder's user gets `EIO`, and its other users go on. |
| A harmless signal comes in an outage. | | | The call waits, and succeeds. |
| A read-only sqlite query runs beside its mount's writes. | | | It takes 2.2 ms, as it does alone. |
| All servers are killed and started again. | | | Reads and writes stop for 0.5 to 0.6 s; one mount once waited 1.8 s. None fails. |
| One member of three is gone, and another's process crashes. | | | Reads and writes stop for 3.0 to 3.2 s. None fails, and no operator is needed. |
| Most members lose power, and return. | | | Reads and writes wait a quarter longer than the store hides a new object. Reads by version go on. |
| One member of three is gone, and another loses power. | | | Everything stops until [`coppice member vouch`](../docs/operate/troubleshooting.md#a-member-is-gone-and-another-has-crashed), and then waits as in the row above. |

A row that begins with a name is a run of the benchmark:

    coppice bench lab --rate 5000 --workers 2000 --connections 300 --entries 100000 --large-run 10000 --warmup 3s --duration 24s --fault NAME

The figures are the workers', in the 12 s before the fault and the 12 s of it. A second is bad if a p99 is over 250 ms. A read is timed from when it was due, so it also waits for its worker's last write.
Each such row is one run, and `slow-store` is two. Three servers, the `hostile` store, the workers and the storm shared four cores of a busy Xeon, which can answer about 43,000 operations a second. Figures with a * include stalls that began before the fault.
The benchmark cannot lose packets: [the journal](unsteady-servers.md) has runs that did.

The figures of the other rows are from one to three runs each, with three servers on three shared cores, the `hostile` store and 1,400 operations a second, which is well under half of their capacity.
The journal has those of [mounts](dead-mounts.md), [locks](lost-locks.md) and [servers](memos.md).

## One user's storm

The later pages of a listing or a diff, and a transaction of 32 operations or more, are *bulk work*. While others are at work, a server lets it through only as fast as leaves reads on time.
For each of its cores, that is 32,000 to 256,000 entries a second, and 1,000 to 8,000 operations. Tokens take turns, and so do the connections of one token.
So `coppice find /` beside a busy pipeline runs more slowly, and on an idle cluster at full speed. A lone listing of up to 130,000 entries gets the highest rate.

A client or a token that sends a flood of ordinary requests is slowed too, but only while reads are late and it does over four times as much as most others.
It is never held below a rate that the server has been bearing. For each of the server's cores, a client may always make 2,000 requests a second, and a token 500.
A mount is one client, so its users share its limit.

`coppice_pages_paced_total` and `coppice_transactions_paced_total` count the bulk work that has taken turns.

## A server stutters, or loses packets

Each server pings up to three others. If its own pings often stall and theirs do not, it sends its clients elsewhere and gives up the lead. That takes about 4 s.
`coppice status` then says that it "stutters or loses packets", and `coppice_unsteady` is 1. Look for a quota on its processor, a busy host or a bad link. Clients come back about 30 s after the fault has ended.

This needs three running servers. A server that is only overloaded keeps its clients, and so do all if all are slow. A loss between one client and its server is not seen.

## The committer's path to the store is slow

When a commit has waited 200 ms, all members time a few small requests to the store. If another is answered four times sooner, and 100 ms sooner, for 2 s, it takes over.
`coppice status` gives both times for five minutes, in which the old committer does not give way again and is not chosen. If the store is slow for everybody, the lead stays.

## The store throttles

While the store answers PUTs with 503, the committer makes fewer and larger commits, up to 250 ms apart, and repeats no PUT that is merely slow.
`coppice status` says that "the store throttles PUTs", and `coppice_commit_spacing_seconds` has the time between commits. Raise the store's limit, or find what else uses it up.
