# The lab's days, speeded up

`lab` uploads one file in 2,000 and keeps 30 s of history, so it never ages a tree. `coppice bench age` does (86324cb). The store gets the keys of
chunks without their bytes. The calendar of writes says how many chunks are needed at any time, so *garbage* is the chunks in the bucket beyond those.

Each figure is from one run, with seed 1, on a virtual machine of 8 cores that held three servers, the `hostile` store and the load.
The binaries were built before the commits named here were rebased on unrelated work.

**Read the times with care.** A day is shortened, but the store's delays are not. A collection that compacts waits 10 s for the store, which is a whole day here.
And the collector has to keep up with several labs: *labs* below is the rate of writes over that of one.

## What grew

    coppice bench age --scale 0.002 --day 12s --days 45 --trash-days 2        # 14 labs

| mean garbage, in chunks; longest collection | days 6–15 | 16–25 | 26–35 | 36–45 |
|---|---|---|---|---|
| at first (86324cb) | 24,200; 27 s | 34,000; 36 s | 42,100; 42 s | 47,800; 53 s |
| listing in stripes (b614724) | 18,600; 19 s | 24,700; 22 s | 26,600; 23 s | 31,500; 27 s |
| and a generation for the trash (8cf931b) | 17,600; 20 s | 19,600; 22 s | 19,600; 23 s | 19,200; 22 s |

[The plot](../docs/img/age.svg) has every figure by day. For half or more of each run, its machine was also finishing an earlier run's full collection.

**The listing.** A collection's time followed the number of chunks, at about 26,000 a second: one page after another. At 86 labs that is little more
than they are written, and collections took 6, 29, 55, 109 and 205 s. Now 32 ranges of lease numbers are listed at once, at about 100,000 keys a second.

**The trash.** A third of the files die young, but the trash holds them for days. A large collection merged them into its one generation, where
they stayed after expiry until half its size had been written again. Now the young survivors form a generation of their own as well.
Tracing everything whenever some trash has expired was only argued against: each day's work would grow with the tree.

## Larger runs (8cf931b)

| scale, day, trash | labs | days | files written | write p99, ms | checkpoint, ms | memory | garbage at the end | longest collection | all killed, to a write | full collection |
|---|---|---|---|---|---|---|---|---|---|---|
| 0.01, 10 s, 2 days | 86 | 45 | 13.8 million | 91–140 | 158–261 | 3.1 GiB | 505,000 (before: 1,364,000) | 79 s (205) | 5.1 s | 113 s (410) |
| 0.02, 15 s, 7 days | 115 | 30 | 18.4 million | 98–139 | 186–385 | 3.5 GiB | 1,060,000 (1,772,000) | 114 s (one of over 225 never ended) | 8.8 s | 287 s (541) |
| 0.1, 60 s, 2 days | 144 | 8 | 24.1 million | 107–139 | 258–414 | 3.5 GiB | 1,586,000 (2,342,000) | 134 s | 4.1 s | 278 s |
| 0.4, 180 s, 2 days | 192 | 4 | 48 million | 131–151 | 327–404 | **4.6 GiB** | 2,909,000 | 185 s | | |

The first three passed their audits. The last was stopped before its audit. No checkpoint or routine collection failed while the days ran, and an empty server read a file within 2 s on every day.
**At these rates garbage did not level off.** A collection lasts for days of such a run, so most of them find the oldest generation due.
Five whole days, of 150 million files, were not run, nor was `lab` on an aged tree, nor a run on several machines.

## The slopes, carried on

These are for one lab, by arithmetic from the runs above.

| | a day | a year | ten years |
|---|---|---|---|
| files in the tree | 18 million | 6.6 billion | 66 billion |
| chunks kept | 9.6 million | 3.5 billion | 35 billion |
| directories and small bodies, at 110 bytes for each file written | 3.3 GB | 1.2 TB | 12 TB |
| one trace of the directories, at about 75 of those bytes and the default `--gc-rate` | 18 s | 1.8 hours | 18 hours |
| one listing of the chunks | 96 s | 10 hours | 4 days |
| all the traces of a full collection | 18 s | 10 days | 2.6 years |

Write latency and the time to start showed no slope. Checkpoints showed none at 14 labs, and rose by up to 60% from the first day to the last in the larger runs.
The catalog's packs grew to the end of every run (31 MiB after 45 days at 14 labs). They hold the reply cache, which remembers a client for ten minutes,
and only one run was longer than that. That is the likely cause, but they have not been seen to level off.

**What breaks first is the collection of the oldest generation.** A trace marks 12 to 16 million chunks, which is a day and a half of the lab. Each further window
traces all the packs from its start on, so a tree of D days takes about 6 × D² seconds. No other collection runs meanwhile. That passes three hours at about
six weeks, when `status` begins to call collection late during each such trace, and a day at four months. Writes go on, and nothing is lost, but garbage waits.
A higher `--gc-rate` helps as far as there are cores.

The cure, not built, is one trace that spills its marks in sorted runs (77 MB for each day of the tree), merged against the listing. Young collections
have since been [let in between its steps](bugs/young-garbage-waits-for-the-oldest.md). Next comes the trace's memory, which has a record for each pack: 3 million packs in ten years.

That last figure was fifty times too low, since these runs had far fewer checkpoints for each file than the lab. Tracing has since been [replaced by counts](counts.md).
