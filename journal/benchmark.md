# A benchmark that can be believed

`coppice bench` has to check every answer of a run of 120 million operations, on the
machine that the servers need, while analysts move and delete what the workers are in.

## Checking without a history

A search for a linearization does not reach that size. But every answer carries its version, so
the order is given, and only has to be verified (`internal/lab/workload`):

- No answer may be older than one that had arrived before it was asked for. That is one shared
  number, which changes once a commit.
- Names, sizes and bytes are derived from the seed, and a name ends in its own number. What is kept of
  a lab file is the two versions that created and renamed it, 16 bytes, until its run is deleted. Of
  `bigdir` and `cold` only a count for each worker is kept.
- A worker's "not found" can arrive before the answer to the analyst's move that caused it. Allowing
  any such answer while a move is under way would hide a lost file; queueing them until the move
  is answered needs a special case for a move whose outcome stays unknown. So the checker keeps, for each
  directory, the range of versions in which it may have left its path. Every answer narrows the range, and an empty one means a wrong answer.

`TestLiesAreCaught` runs the workloads on a plain model that tells one of eleven lies: a lost write, a write
applied twice, a stale read that admits its version and one that does not, a delete that ignores its guard, and so on.

What it cannot see: a file that is lost, and whose run is deleted before anyone looks it up or lists it. Separate
load generators do not compare versions with one another. A `--preload` beyond 33 million files is
audited in part by its totals, and the report says how many.

## Choices that make the figure harder, not easier

- Each worker has a fixed schedule. Handing each due operation to any idle worker would hide a stuck one.
- An operation without an answer enters the percentiles as one minute. So does one that was still
  behind its worker's others 250 ms after the end; it is not throughput either.
- A quarter of the lookups of a colleague's newest file read its bytes, uploads included. The store hides a
  fresh upload for up to 10 s, and all that the worker had due meanwhile is late. In 45 s of `lookups` at 5,000/s, 364 of 225,000
  operations were late, with a p99 of 9 ms for reads and a p99.9 of 3 s (a618d77).
- `store_bytes_per_write` is the store's own count of every byte PUT outside `data/`: hedges, and
  the small bodies that ride in commits, count as metadata. `store_puts_per_s` counts uploads too.
- `analyst_max_ms` includes listings, to their last entry. The report has each kind apart.

And one the other way: `cold` warms up for 20 s, not 5. The store hides what was just
loaded for up to 10 s, which is not true of a cold tree.

## What a server could leave out

We took work out of the server to see whether `bench lab` would notice. Three shortcuts passed: storing nothing, skipping the check that a name is
free, and skipping the check for a cycle. They are now planted bugs, and `.ci/planted` expects `bench` to fail on each (5c6ebd4).

**Storing nothing.** The audit went through a new server, which we took to be enough. But that server fetched what it needed from the memory of
the others. Now every server is killed before any is started again. With the bug, the tree does not come back, and `bench` fails after two minutes.
We also considered having the auditor ask no peers (only argued). That would trust a switch in the program under test, and would not try the register's disks.
`bench` cannot reach the processes of a cluster that it did not start. There it takes a `--restart-command`, or else says that no server was killed.

**Skipped checks.** Workers never reuse a name or close a cycle. Having them do so would have changed the workload, and every earlier figure with it.
So eight probes, which are in no figure, run before the load, a quarter of the way through it, and after the audit. Two of them are pairs of writes that race.
Probing every second would have doubled the writes of the lightest runs, which measure what one write costs.

**"Sustained".** A run could be said to hold with no collection at all. `holds` still speaks of latency and right answers, and `sustained` is a second verdict.
The fake store knows its size but not what is garbage, and asking the collector would believe the thing that is checked. So the verdict compares the bucket's mean size
in the last two thirds of the run, and allows for the growth in the number of live files and 5% more. A leak slower than that passes.
Peaks were not used, because one late collection moves them.

Two runs of `coppice bench lab --duration 10m`, with tokens on, on 32 cores that other work kept at a load of 20 to 85. The first had the change of 5c6ebd4 on an earlier base, and the second is of c689b7c.

| offered | write p99 | read p99 | collections | the bucket, in the last third | wrong | sustained |
|---|---|---|---|---|---|---|
| 20,000, seed 1 | 733 ms | 569 ms | 37 | +1.7% | 0 | no: it did not hold |
| 10,000, seed 2 | 121 ms | 38 ms | 37 | +1.6% | 0 | yes |

The first had a write p99 over 250 ms in 51 of its seconds, 41 of them in the last third, when the machine was busiest. Higher rates need an idle one.

**A real store.** A fifth of the files refer to objects that only the fake store computes, and the audit waited for ever for them. Giving up on them after a time
would also have excused a broken read. So `bench` decides beforehand: if it cannot reach a fake store's controls, it compares the bucket and key of those files, and reports how many.
On radosgw 16.2.15, [set up as before](store-client.md#a-real-server), with three servers under TLS and `--history 30s --trash 30s`:

    coppice bench lab --rate 2000 --workers 400 --entries 100000 --duration 70s --restart-command 'sh restart.sh'

It answered all 2,000 a second with two collections, audited 158,694 files in 11 s, restart included, and found nothing wrong. It did not hold:
the write p99 was 1.4 s, on a machine that other work overloaded.

## What the load itself costs

On a machine that other work kept fully busy, so these are upper bounds:

| 40,000 workers | CPU an operation |
|---|---|
| generator and checker alone, 400,000/s, no network (638ac1b) | 12 µs |
| through the SDK on 4,000 connections, 54,000/s (46cc662) | 77 µs |

We had expected the generator to matter. In the profile of the second, the workers' own goroutines take 19%, encoding
included. The rest is mostly gRPC's goroutines and system calls: at 50 operations a second on each connection, nearly every
message travels alone.

## Other kinds of traffic

Other people's traffic had held a half to a quarter of `lab`'s rate, so `bench` has six more workloads (d70bcff1). Five are settings of what was there. `churn` needed a checker of its own: it keeps each name's writes
back to the oldest named version, and so knows what any version must show.

Runs on several machines used to have a seed each, and so a Zipf law each, which divided the busiest project's load by their number. With `--share` they have the same inputs and projects.
Each still has its own runs within a project, since only their writer can check them. So the busiest project has all of its load, but the busiest run does not.
