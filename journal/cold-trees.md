# Cold trees

After a year nearly all of the lab's tree is in no server's memory. At 0fba283 `bench cold` held under 25,000 operations a
second, at about 600 µs of the servers' CPU each. Half of the operations made a GET, which costs about 250 µs in the server
and as much in the store. A create rewrote a whole leaf: 3.5 KB in the checkpoint.

The store cannot serve this. 100,000 GETs a second are 25 cores and a large bill. But an entry takes about 58 bytes in a pack,
so ten billion fit on one drive.

## Whole packs on each server's disk

| option | reads of the disk for a block | verdict |
|---|---|---|
| The old `--disk-cache`: a ring of single blocks, with a hash table on the disk (last in 3fa817b8) | 2, and a random write for each block stored | It filled one miss at a time, so an even load paid a GET for every block of the tree once. |
| A file for each pack, and their names in memory | 1, which also brings a small node's children | Chosen. One GET of 4 MiB brings about 70,000 entries. |
| Route reads to servers by subtree | 0 | It multiplies the memory by three, against a tree that is a hundred times too large. |

**Which packs.** A prototype wrote every pack that the committer feeds to the servers. Under `lab` at its highest rates that
is tens of MB a second on the disk that the register syncs, for packs that nobody reads again. So a pack is copied when
lookups have gone to the store for it twice. Under `cold` that leaves about one GET in 200 operations. A patrol of the
catalog also copies the directories' packs that are older than the history, at 16 MiB/s, and removes collected ones.
Its step is 1,024 packs every 10 s, whatever the tree's size.

**A full cache** evicts one pack at random, once a second at most. Evicting on every miss would fetch 4 MiB for each lookup of
a tree that is read evenly, and gain nothing. With an uneven load the packs in demand come back, and the others do not.

**A slow disk** gets 256 reads at once and 100 ms for each. What it does not answer goes to the store.
The committer's loop never reads the disk, since one slow read would then hold every writer. The prototype did, from RAM.

**The old benchmark flattered any disk cache:** the whole tree fitted in the kernel's page cache. `cold` now has 50 million
entries, a cache of a twentieth of their size at 64 bytes each, and servers that read their disks with `O_DIRECT`.
Servers still hold the packs of the last 12 s, and the blocks that the last few seconds of commits have changed.

## Insert buffers in small directories

Buffers began at 32 leaves, since a smaller directory is "cheap to rewrite whole". It is, once. Under `cold` each create
meets another directory, and paid for decoding a leaf, copying it, sending it to each follower, replaying it twice and
storing it twice. Buffers now begin at two leaves, so a create reads only the directory's root. A small directory is compacted
when its loose leaves outnumber the others by 4 to 11. The format already allowed this.

## Each change by itself

`coppice bench cold --entries 5000000 --server-flag=--cache=15`, on 4 cores of a busy machine, one run each. The counts
are exact; the times are only a guide.

| | rate | GET/s | metadata a write | write p50; read p50 | servers' CPU an operation |
|---|---|---|---|---|---|
| 3fa817b8 | 4,000 | 3,946 | 7.2 KB | 118; 52 ms | 577 µs |
| packs on the disk | 4,000 | 33 | 7.3 KB | 75; 5.5 ms | 634 µs |
| the same | 8,000 | 80 | 7.8 KB | 86; 16 ms | 380 µs |
| and buffers | 8,000 | 29 | 2.8 KB | 59; 9.9 ms | 360 µs |

Buffers cost `lab` nothing that could be seen: 148 µs an operation at 15,000 a second either way, and 1,474 bytes a write for 1,551.

## At full size

`coppice bench cold`, with its 50 million entries, on a machine of 32 cores, one run each. **The target of 100,000 a second is missed, and no rate that was tried holds.**

| | offered | answered | write p50; write p99; read p99 | disk reads a second | the committer's loop is busy |
|---|---|---|---|---|---|
| before parking was [made cheaper](thin-committer.md) | 80,000 | next to nothing | | | |
| the same | 40,000 | 20,500 | fell behind | 35,000 | 99% |
| ad62e839, for 20 s, [on a busy host](figures-of-this-release.md#the-other-workloads) | 25,000 | all | 189; 5,243; 5,079 ms | 26,000 | 72% |

The last run made only 195 GETs a second, so the store is no longer the limit. The servers still took 483 µs an operation. Where its slowest operations waited is not known.
The 25,000 of 0fba283 was on a tree a fifth of this size, so the two cannot be compared.

## Why it collapsed

At 50,000 offered, with 20,000 workers, b0452a31 answered 16,000 to 50,000 in each second of a quiet machine. Its loop was 95% busy and made five commits a second, though the whole committer used under 7 cores.
In a smaller run the loop had the processor for only 5% of that time. It parked thousands of writes at the end of each batch, and then seems to have waited for a core behind their reads.
Such a burst is also far more than the disk's 256 slots, which would explain the 1,700 GETs a second.

| change | result |
|---|---|
| A write that comes back no longer copies the queue (0261e579). That cost the square of a backlog. | Not shown. Its one run answered only 15,000 to 39,000 a second, but that host was nine times as busy, and the same commit has [less memory](memory.md#a-chosen-cache-is-a-bound) under `cold`. |
| While writes keep needing blocks, each is looked up as it arrives, and queues afterwards (`commit/ahead.go`). | 8 million entries on 16 shared cores, one run each. Of 36,000 offered, 27,500 were answered before and 33,900 after, with 3.6 and 18 commits a second. At 15,000 there was no difference. |

**The roofline is the disk.** An operation makes 0.55 to 0.8 direct reads, of about 20 KiB for a small node with its children. `fio` gets 50,000 of those a second from the one disk that our three servers share,
and 114,000 of 4 KiB. So that machine cannot pass 60,000 to 90,000, and at 170 to 260 µs an operation in the servers its cores end at about the same place.
[The release's figures](figures-of-this-release.md) have the last run at full size.

## The benchmark measured its own start

The p99s of seconds above were a backlog. After loading, a server's disk had 0.7 GB of the 3.2 that it needed, and the rest came in the 20 s of warm-up, while the open loop fell up to 12.5 s behind.
With filled disks b2cf8374 held 22,000 a second at full size, in one run, with p99s of 145 and 54 ms. At 30,000 it was at the disk's ceiling of 31,000 reads a second.

So `cold` now begins with 96 workers that each wait for their answer, until fewer than 2 operations in 100 make a server read the store. They write too, since the newest packs leave a server's memory only when others come.
The benchmark then reads the servers' packs at random for 3 s, and reports what the disks gave as `disk_limit_per_s`.

`coppice bench cold --entries 4000000 --rate 10000 --workers 3000 --duration 15s`, all on 4 cores of a busy machine. The full size has not been run again.

| | write p99, ms | read p99, ms | servers' µs an operation | disk reads a second; the disk's limit |
|---|---|---|---|---|
| not filled, once, while the machine was busiest | fell behind | fell behind | 306 | 6,000 |
| filled, which took about 15 s | 117; 172; 108 | 69; 131; 63 | 290; 288; 283 | 6,000; 27,000 to 29,000 |
| and the disk is read on the caller's goroutine (94b0ae74) | 297; 132; 256 | 115; 75; 369 | 296; 291; 288 | 6,000; 29,000 to 30,000 |

## What did not make a cold lookup cheaper

At b2cf8374 a cold lookup took 201 µs with the cores full: 43 to open and read, 14 to expand and hash, 18 to decode, 29 for ids and the session, and 97 in goroutines, timers, locks and the collector.

| change | by itself | verdict |
|---|---|---|
| One goroutine for a block from the disk, not two (94b0ae74) | `BenchmarkColdLookup` fell from 22.5, 22.8 and 23.7 µs to 17.8, 18.2 and 17.3. Whole servers gained nothing, as the table above shows. | Removed. |
| Opening a pack with `O_NONBLOCK`, which spares Go's calls of `fcntl` | 17.9, 18.6 and 16.8 µs, after the row above. | No gain. |
| No goroutine, no timer, a reused buffer, and a wait for a slot | In a prototype, lookups alone fell from 220 to 130 µs. | Not taken. A disk that hangs would hold 256 lookups for good. And waiting for a saturated disk, in place of asking the store, cut lookups at full size from 23,000 a second to 12,900. |
| Searching nodes in place, and caching them encoded | 3% each, in that prototype. | Not taken. |
| Reading 8 KiB before a small node, not 16 | A third fewer bytes, and 8% more reads. | Not taken. |

A lookup still makes 1.8 to 2.4 reads of the disk. One read would need all directories of directories in memory, which is about 0.9 bytes an entry. That has not been built.
