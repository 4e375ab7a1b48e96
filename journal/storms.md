# One user's storm

The first brake (see [crowds.md](crowds.md)) took the token with the most *requests* for the storm. A transaction of 1,000 creates was one request, and a listing none.
So an analyst's burst made reads late, and the brake then throttled the pipeline: a build that logged the slowed token named the pipeline's 48 times, and the storm's never.
Giving analysts tokens of their own made things worse, and under one shared token nothing isolated anybody. At b2cf8374:

| storm | token | what the pipeline saw |
|---|---|---|
| a million batched creates, beside 20,000 operations a second | its own | 5,600 a second answered, write p99 11 s |
| the same | shared | p99 0.5 s |
| one `find` over a million files | its own | a mount's write p99 4.4 and 9.4 s |
| 16 recursive listings | either | p99 10 to 17 s |

## Options

| option | verdict |
|---|---|
| Count operations and entries, and change nothing else | Ten lines. All 20,000 were answered, at a p99 of 205 ms, and the `find` cost writes a p99 of 991 ms and ran at 40% of its speed. It does nothing for a shared token, and it acts only once reads wait 20 ms. Kept as a part. |
| Run listings in the pool, where tokens take turns | Not built. A listing blocks on the store and on its caller, which the pool is not for. And turns never helped against commits and their replay. |
| A few slots for scans | Not built. A cold scan would hold its slot while it waits for the store, and on a small server one slot is already too much. |
| Turns for clients in the committer's queue | Not built. It costs a lookup for each write on the committer's loop, and once storms are held back at the door that queue stays short. |
| A harder brake on tokens | Built and removed earlier: no server can tell a storm's token from the main job's. |
| **Tell by the kind of work** | Chosen. The later pages of a listing, and a transaction of 32 operations or more, are bulk work whoever sends them. The main job is made of neither, so they can be slowed far sooner, at 4 ms. |

## The rules

- **Bulk work passes a gate** (`crowd/gate.go`). Its rate halves each time a probing read waits 4 ms, and otherwise rises by 2%, between 1,000 and 8,000 requests' worth a second for each core.
  The upper end is the bound on the cores that scans use. So about one probe in 35 is late. Tokens take turns, and within them connections. Nothing waits over 5 s, so a long line fails no request.
- **Listings and transactions have a gate each.** A listing has one page in line at a time, so at one gate each page would wait out a whole transaction of somebody else's.
- **With nobody to spare, the gates stand open.** Others count as present only while they are at work: with a memory of a third of a second, a script that cloned and then searched a million files had up to 64 pages paced, and took a third longer. So the memory is 100 ms.
- **The brake for ordinary requests works on clients too,** from 8 ms and [above a floor](bugs/brake-held-a-steady-job-on-a-busy-machine.md), and on tokens as before from 20 ms. It lowers one limit for all who are over four times the median, since a storm often has several connections.
- **Work that a gate has paced makes no debt at a brake.** A token's sessions share their debt, so one large transaction would stop them all for a second.
- **What was borne is not cut.** Each meter remembers its rate while reads were on time, and is never held below 1.25 times that. This spares the pipeline when the cause is one that its server cannot see, such as a storm that enters by another server.

## Steps, and wrong guesses

Three servers shared two cores, beside 400 operations a second through four mounts and 1,000 through the SDK. These are single runs on a busy machine, and give the p99 of a mount's write and of a read through the SDK, in ms. With no storm they are 110 and 4 to 5.

| servers | 16 × 1,000 batched creates | one `find` | 16 listings | 4,000 single creators on 12 connections |
|---|---|---|---|---|
| b2cf8374 | 8,718; 1,686 | 157; 37 | 1,321; 541 | 422; 105 |
| gates, cut to 0.7 and raised by 4%, with no highest rate | 130; 19 | 113; 9 | 338; 195 | 615; 114 |
| cut to a half and raised by 2%, at most 16,000 a core; clients braked from 8 ms, not 20 | 117; 14 | | 151; 43 | 164; 38 |
| the storm's own work a second, in the first row and the last | 76,000; 12,000 | 1.25 million; 330,000 | 1.5 million; 560,000 | 54,000; 28,000 |

- We expected feedback alone to do. But the first 100 ms of a storm are 1% of a run, and no probe is quick enough for them. Hence the highest rate.
- A listing of 130,000 entries passes at the highest rate after a pause, so that an analyst beside a busy pipeline is not held to the lowest. Sixteen listings took that burst on three servers at once, and reads waited 330 ms.
  We first blamed each listing's read-ahead of 196,000 entries, but with 4,000 they still waited 220 ms. A line of more than two gets no burst, and the worst second then had 64 ms.
- The limit on clients did nothing at 20 ms: the storm settled just there.

[what-faults-cost.md](what-faults-cost.md) has the final figures. Under its command, b2cf8374 gave p99s of 506 and 461 ms for `batches`, 1,130 and 1,114 for `finds`, and 123 and 76 for `creates`, in one run each.

## What it costs

Old and new ran alternately, on four cores of a busy machine.

| | b2cf8374 | with gates |
|---|---|---|
| a lone `put -r` of 50,000 files, ms, six runs | 759 to 927 | 654 to 978 |
| a lone `find` over a million, ms, 18 runs | 506 to 737 | 512 to 691, with no page paced |
| `bench lab` at 20,000 a second: write p99, ms | 367, 93, 141 | 98, 133, 3,375 |
| the same: µs of CPU an operation | 99, 111, 105 | 112, 110, 101 |
| the same: an analyst's longest listing, ms | 509, 305, 308 | 223, 567, 406 |

The machine's load was 70 during the run of 3,375 ms. Its logs were not kept, so that is only the likely cause. At once and at twice capacity, no server called itself unsteady, and the lead stayed.

## What is missed

Writes stay within twice their usual p99. Reads do not always: they are usually answered in 4 to 8 ms, and one commit of 1,000 creates, or one run of Go's collector, takes longer than that.
A mount is one client, so its users share its limit. A storm with more connections than all the others together is the median, and is slowed only if it has a token of its own.
Imports, `fsck` and collection make their own way, and pass no gate.
