# A thinner committer, and replay in runs

## The problem

`lab` once held 200,000 operations a second. At 0fba283 its write p99 there was 1.6 to 2.2 s, and a follower's replay loop was 79 to 87% busy.
Writes that have waited go first in a commit, out of order. Only 0.15% of writes wait, but 53% of commits had one, and replay widened the scope of all that followed.
A mount's writes had a second problem: by id, with a named writer and an entry in the answer, each cost the engine 2.7 times what a put does.

It was the second time that replay had gone serial with no test noticing. So the servers now count it, `bench` prints it with how busy both loops are,
and fails if followers replay 5% more on one core than the committer applied so. It caught a third case within the hour: the mount's groups of finishes, at 30%.

## The budget

CPU in µs for one write of `lab`, summed over three servers, from profiles on a quiet 32-core machine. The first column is 0fba283 with only its replay mended,
at 200,000 a second. The second is b1fdb1eb at 250,000, on another day. The stages are cut a little differently, so small differences mean nothing.
The roofline takes a dependent cache miss as 0.23 µs, an overlapped one as 0.015, and SHA-256 at 1.5 GB/s.

| stage | before | now | roofline |
|---|---|---|---|
| walks by reflection | 5.4 | 0 | 0 |
| checking, forwarding and passing the answer back | 8.2 | 8.3, with the committer's decoding | 1 |
| sorting, recording and sealing, on the loop | 2.0 | 1.9 | 0.9 |
| the reply cache | 2.0 | 1.9 | 0.3 |
| applying, with exactness and metering | 10.3 | 8.1 | 2.2 |
| PUTs | 5.0, with the feed | 0.7, without the store's client | 2 |
| decoding commits | 3.2 | 0.8 | 0.6 |
| replay on two followers, and reloads on all three | 20.0 | 13.9 | 5 |
| checkpoints | 2.6 | 2.0 | 1.2 |

Half of what is left is the tree. A write at depth 12 copies four or five levels that no other write of its commit shares, on each server.
That is about 20 dependent misses and 15 allocations.

## Each change by itself

`go test ./internal/engine/commit -run '^$' -bench Commit -benchtime 45x` takes writes from their bytes to their answers, and through one follower.
Each commit was run three times, in turn, on 5 cores of a very busy machine. The cells have the best and the worst run; only the allocations are exact, and they include the sender's.

| change | commit | put: CPU µs | put: loop µs | save: CPU µs | save: loop µs | save: allocations |
|---|---|---|---|---|---|---|
| before | d295e698 | 11.2–15.6 | 4.8–7.5 | 30.7–40.6 | 13.3–24.7 | 200 |
| one way of applying a write | 1a7b9ef4 | 13.1–16.1 | 5.3–8.2 | 30.1–45.7 | 12.5–23.6 | 200 |
| unknown fields dropped by the decoder | 410161f9 | 12.1–16.3 | 4.7–8.3 | 29.7–43.2 | 12.4–29.9 | 199 |
| no lock in the workers, which also make the answers | 17099811 | 10.9–13.4 | 4.0–7.4 | 33.1–42.4 | 14.4–23.5 | 198 |
| sealing on five cores | a652730a | 12.5–14.9 | 4.4–7.6 | 34.2–40.4 | 14.7–20.0 | 198 |
| binding in place, with no copy | 87a0a9db | 10.2–16.8 | 4.4–7.5 | 29.5–39.9 | 10.5–17.7 | 174 |
| each id derived once | 621ea580 | 13.6–16.2 | 5.4–8.5 | 32.5–41.1 | 11.6–22.1 | 168 |
| the answer's entry encoded once, with no map | aa6badec | 10.8–18.0 | 3.8–8.1 | 23.3–32.8 | 7.7–15.8 | 128 |
| the rest, up to | 7e0bef1a | 11.5–14.9 | 4.5–5.6 | 22.1–33.5 | 8.7–12.0 | 128 |

Most single steps are within that noise. Profiles of the same benchmark show what each took out of a save of 53 µs: the reflection 4.1, the copy 3.7,
the second reading of the lease 1.7, and the entry's map 3.4, beside 2.8 on the loop to decode it again. A save now costs about twice a put, not the same.
It also reads its lease, hashes its path and its bytes, and is answered with an entry.

These changes do not show in that benchmark:

| change | before | after |
|---|---|---|
| Replay in sorted runs | 19% of `lab`'s changes on one core at 100,000 a second | 0.1% at 250,000 |
| A mount's group of finishes is applied in parts | `lab --via mount` levelled off at 23,000 a second | over 30,000 |
| Commits are skimmed and cached for a listing of an old version | decoding took 58% of a follower in `history`, which missed 12,000 a second on 5 cores | opening versions takes 3% at 150,000 |
| A pinned mount lists a directory in which it keeps missing | `coppice run` took 99 s, and 35 s of a server's CPU, to create 149,000 files there | 61 s and 2 s. The rest is one FUSE lookup for each, on a busy machine. Publishing takes 13 s. |
| A new committer records only the outcomes that are still awaited | a gap of 335 ms at 100,000 a second, on a busy machine | 248 ms at 250,000, on a quiet one |

Five more were not timed alone. Small transactions are applied side by side, and a guard above a write no longer widens its scope; both kept every put through S3 on one core.
A write that waits once rejoins the next batch. A cold write is parked from its worker and only looked up, where it was tried again alone and then rehearsed.
The server that receives a recent `Ref` no longer walks its path.

## What was tried and dropped

**Walking a branch's paths in step,** 32 at a time and a level at a time, so that their cache misses overlap (3d6093cb, removed by 8625a40e). In `BenchmarkWrites/lab` the descent fell
from 2.1 s to 1.0, but the walk itself took 0.9. Over eight pairs of runs applying took 4.3 to 6.1 µs against 4.6 to 7.1. Tighter loops gained nothing more. That is about 1% of an operation, for 110 lines.

**Batches of twice the size while the loop is behind** ("commit: a loop that is behind takes larger batches", removed by the next commit). A full batch has about 5,600 writes,
and a saturated loop makes only those. With 320,000 offered on an overloaded machine it answered 45,000 and 77,000, against 100,000 without. That decides little, and it deserves a quiet machine.

| not built | why |
|---|---|
| Sealing behind the loop | The next commit and the offered state both need the hash, and reloads read the commit meanwhile. It would take 0.6 µs off the loop and nothing off a write's latency. Sealing and sorting on several cores shorten both (the sort by 0.6 µs of 9, in two pairs of runs). |
| Sending the plan with the request | The committer must check a forwarded write anyway, since its sender may run another release. A plan takes under 1 µs, off the loop. |
| Forwarding the client's own bytes | The first server masks the client's id, and restricts the operations to the token's rights. So it encodes the request once, while that is in its cache. |
| A new trigger for checkpoints | After a reload the tail holds only what no checkpoint covers, so its weight is already what the next must write. The bound was too low, and now follows the server's memory. Lanes do follow the weight now. |
| Checkpoints on a follower | They take 2 µs a write, off the loop. On one machine that moves no work away. |
| Committers by subtree | They would break the catalog, the trash, locks, collection and watches, for a load that is a thousand times the lab's mean. |

## Wrong guesses

- That a large `coppice run` was slow in the committer. Nearly all of its time went to looking up names that were not there yet.
- That a job which fails beside others must stop its branch. The writes of a batch are concurrent, so it can simply be applied and logged after them all.
- That 16 workers make 16 cores. On an idle machine the fourth starts after 0.2 ms. On a full one it starts after 1 ms, and only 5 to 10 ever get a branch.
  So the loop waits for the tasks and not for the workers, and the largest branches go first.

## Where it stands

A quiet 32-core machine, the hostile store, default settings, every answer checked and none wrong. These are single runs of 12 s at b1fdb1eb, with profiling on, so none is sustained.

| workload | offered | write p99, ms | read p99, ms | servers + load, µs an operation | the loop is busy |
|---|---|---|---|---|---|
| `writes` | 150,000 | 152 | 73 | 92 + 58 | 56% |
| `scattered` | 150,000 | 178 | 118 | 119 + 52 | 68% |
| `churn` | 150,000 | 120 | 39 | 78 + 62 | 38% |
| `history` | 150,000 | 128 | 49 | 89 + 62 | 36% |
| `find`, while the host was busy; its audit was cut short | 150,000 | **287** | 191 | 95 + 63 | 55% |
| `bigdir` | 200,000 | **358** | | 79 + 42 | 92% |
| `lab`, with the committer killed: a gap of 248 ms, and no error | 250,000 | 377 | 219 | 60 + 38 | 57% |
| `lab`, the machine's first run | 300,000 | only 205,000 answered | | 81 + 31 | 90% |

A second series, at d634dacf, had runs of 15 s and 80,000 workers for `lab`. Its host was busy: the last column is how long the machine's cores waited for it, in runs of 50 to 80 s.

| workload | offered | answered | write p99, ms | servers + load, µs | the loop is busy | cores waited, s |
|---|---|---|---|---|---|---|
| `lab` | 300,000 | 207,000 | fell behind | 71 + 38 | 96% | 119 |
| `lab` | 275,000 | 253,000 | fell behind | 62 + 35 | 92% | 51 |
| `lab` | 250,000 | all | 881 | 63 + 37 | 84% | 31 |
| `lab` | 225,000 | 217,000 | fell behind | 71 + 43 | 89% | 45 |
| `lab`, with the committer killed: a gap of **417 ms**, and no error | 200,000 | all | 451; over 250 in five seconds, and at most 181 in the others | 68 + 48 | 52% | 10 |
| `bigdir` | 200,000 | all | 897 | 77 + 38 | 96% | 20 |
| `longnames`; its audit was cut short | 150,000 | 116,000 | fell behind | 131 + 46 | 95% | 97 |
| `longnames` | 150,000 | all | 471 | 102 + 55 | 79% | 1 |

## What stands in the way

No run of `lab` from 200,000 up has held, and neither have `bigdir` at 200,000, `longnames` or `find`. The gap after a kill met 0.3 s in one run of two.

- **The machine.** Servers, load and store take about 100 µs an operation, so 300,000 need 30 of 32 cores. The engine's writes are 18 of those µs, and the load is 37.
- **The loop waits for its slowest helper.** It takes 4.6 µs a write, of which only 3.2 are its own CPU. It joins other cores three times in each commit: to sort, to apply and to seal.
  If one of those is descheduled, by the kernel or by the host, all writes wait. So at one rate the loop was 57% busy on a quiet host and 84% on a busy one.
  Sealing behind the loop would hide one of the three joins, which is a better reason for it than the 0.6 µs above.
- **A huge directory** costs 11.6 µs a write to apply, against 8 to 9 in `lab`. With the same 4.6 µs on the loop, 200,000 writes fill 92% of it.
