# Scale, as measured on format 2

Unless a section says otherwise, this ran on virtual machines of 8 cores and 32 GiB (AMD EPYC), on the `hostile` store, with history
and trash kept for 30 s. Their network is a tunnel that takes processor time, and their speeds vary. No run had a wrong answer.
A rate *holds* if 99% of writes and of reads take at most 250 ms.

| asked for | result |
|---|---|
| 100 million entries on one machine, servers under 4 GiB, `lab` at 80% | [Met](#one-machine), with no settings: 94 to 111% of the rate on an empty tree, and 3.6 GiB. |
| A billion entries, 2 PB, `lab` at 20,000 a second, 100 bytes an entry | [Met](#a-billion-entries): 2.5 PB and 56 bytes. `lab` held for 12 minutes, beside a full collection and a `fsck`. |
| `cold` at 10,000 a second, p99 within 500 ms | Met with `lab` beside it, which [kept its 250 ms](#cold) in two runs of three on a shared machine. |
| An empty server answers within 15 s | Met: under 0.4 s on an idle tree, and [at most 4.6 s](#listings-starting-and-the-disk-cache) on a busy one. |
| Listing 1 million a second warm, 200,000 cold | [Met](#listings-starting-and-the-disk-cache): 1.1 to 1.6 million warm; cold, 510,000 to 640,000 for a tree and 920,000 for one directory. |
| `lookups` five times as fast on 24 servers as on 3 | [**Missed**](#more-servers). 300,000 holds on 3 and 700,000 on 12. 24 answer a million, but with a p99 of 393 ms. |

## One machine

Three servers, the store and the load share 8 cores (88fc1de). Four machines each did all four sizes, and found the highest rate
that holds by bisection, to 2,000 a second, with a fresh copy of the tree for each run.

    coppice dev --dir DIR --history 30s --trash 30s
    coppice import --settle 0 's3://archive/project000*' /a     # project0000* for 10 million, project00000* for 1
    coppice gc
    coppice bench lab --rate R --duration 30s

![Throughput, p99, memory, bytes an entry, start-up time and collection time, against the size of the tree](sizes.svg)

| medians | empty | 1 million | 10 million | 100 million |
|---|---|---|---|---|
| highest rate | 67,000 | 64,000 | 66,000 | 66,000 |
| write and read p99 at 52,000, ms | 163, 95 | 183, 120 | 143, 78 | 155, 95 |
| import | | 8 s | 21 s | 140 s |
| full collection | 0.2 s | 0.6 s | 4.4 s | 43 s |

Thirty seconds neither fill the caches nor leave much to collect. So `lab` also ran for 10 minutes at 56,000, through 34 collections:
on 100 million entries its p99 was 133 ms for writes and 69 for reads, and on an empty tree 131 and 67. The largest server had 3.6 GiB.

## A billion entries

Three servers, and four stores of 4 cores (8768f77). The tree came from `coppice import 's3://archive/project00N*' /archive/N`, for ten N
at once on six servers, in 451 s (f65eb26), and then `coppice bench bigdir --entries 20000000` added one directory of 20 million.

| | |
|---|---|
| `coppice du /`, after the import | 2,508,009,525,500,878 bytes, 1,000,000,000 files, 10,101,011 directories |
| in the stores | 55.4 GB |
| all three servers killed, and started again | they serve within 3 s |
| `coppice bench lab --duration 12m` | 20,000 a second; write p99 174 ms, read p99 108 ms; 7 collections; at most 3.6 GiB a server |
| beside it, `coppice gc` | 31 million nodes in 459 s |
| beside both, `coppice fsck --resume FILE`, stopped after 150 s and resumed on another server | 506 s in all; no damage |
| those two at once without `lab`, and with `--gc-rate 4000` | 218 s in 0.4 GiB, and 202 s in 2.3 GiB |

The tree was loaded again in format 2 (be47fe1), by three imports at a time, in 739 s. It had the same totals, in 55.5 GB. Each of 500 random files
referred to the right key, and `coppice cat` read it whole. `coppice bench lab --duration 3m` then held, with a write p99 of 104 ms and a read p99 of 18, and so did
`coppice bench bigdir --entries 20000000`, with 116 ms. That one had missed, with 446 ms, in format 1 and beside a collection. No server passed 3.7 GiB.

In an earlier load of the same tree (829e4a5), `coppice stat` of 20,000 random files matched the archive's key, size and ETag.
The journal has [the collection and the check](a-billion.md), and [the import](import.md).

## Cold

This section and the next ran on one shared machine of 32 cores, with three servers, the `hostile` store and the load (db988ce).

    coppice dev --dir DIR --history 30s --trash 30s --server-flag=--cache=61
    coppice bench cold --rate 10000 --seed 1 --connections 500 --warmup 15s --duration 60s --start-at T &
    coppice bench lab  --rate 20000 --seed 2 --connections 500 --warmup 15s --duration 60s --start-at T

| | write p99 | read p99 | audited by a new server |
|---|---|---|---|
| `cold` | 291 ms | 138 ms | 10,374,576 files in 13 s |
| `lab` beside it | 186 ms | 98 ms | 1,619,549 files in 11 s |

Three collections finished meanwhile, and no answer was wrong. In a run on a quieter machine `lab` had 127 and 81 ms; in one
where the host took up to three cores away, its writes had 283 ms. [The journal](cold-reads.md) has the other runs.

**A cold lookup takes at most 1.3 store reads.** A follower, which reads nothing for writes, made 2,230 a second for 1,670 cold
lookups and 3,330 of `lab`'s, whose inputs do not fit in that cache either. All servers together made 1.17 for each operation of `cold`.
Servers used up to 3.3 GiB: beside the cache they hold the last 12 s of packs, which the store may still hide.

## Listings, starting, and the disk cache

`/a` is `coppice import 's3://archive/project00000*' /a`, and the directory is that of `coppice bench bigdir --entries 5000000`.
Each column begins with a restart of all servers; the last two have `--disk-cache 2GiB`, of which 411 MiB came into use.

| | no disk cache | an empty one | a filled one |
|---|---|---|---|
| `coppice stat` of 100 random files, one after another (2.0 s once they are in memory) | | 9.1 s, 210 store reads | 2.2 s, 2 |
| `coppice ls -R /a`, 1,010,100 entries, the first time | 1.6 s | 2.0 s | 0.63 s |
| again, three times | | 0.77 to 0.96 s | 0.69 to 0.81 s |
| `coppice ls` of one directory of 5,000,100, which the memory cache cannot hold | 5.4 s | 5.8 s | 2.6 s |

The cache's file was still in the kernel's page cache, so the last column is the most that a disk can give.
**Under heavy load a listing is slower.** In `coppice bench lab --big-run --rate 200000 --workers 40000 --duration 30s --server-flag=--reserve`
(7f8f490), whose writes had a p99 of 315 ms, the slowest listing took 1.7 s; the largest was of a million files.

A server started with `--follow` and nothing on its disk answered a `stat` 1.2 s later, while `lab` ran at 60,000 a second.
Just after the run of `cold` above, with a tail of scattered writes to replay, two such servers took 3.2 and 4.6 s.

## More servers

Each server had a machine of its own and `--reserve`, and so 7.2 GiB (b74dbd2). Eight more machines each ran an eighth of the load R, with a seed
and analysts of its own. **Each row is one run of 30 s**, on a new tree, and every one answered all that was offered.

    coppice bench lookups --rate R/8 --workers R/40 --connections 500 --entries 125000 --large-run 12500 --duration 30s --start-at T

The p99 is the worst of the eight. Cores are those of the whole machine; the tunnel and the kernel are about a third of that.

| workload | servers | a second | writes | write p99 | read p99 | holds | cores: committer; others |
|---|---|---|---|---|---|---|---|
| `lookups` | 3 | 300,000 | 30,000 | 181 ms | 104 ms | yes | 4.6; 3.6 to 4.2 |
| | 3 | 400,000 | 40,000 | 1,036 ms | 926 ms | no | 4.0; 4.3 to 4.7 |
| | 6 | 450,000 | 45,000 | 414 ms | 324 ms | for 7 of the 8 | 2.0; 3.2 to 3.9 |
| | 6 | 600,000 | 60,000 | 285 ms | 144 ms | no | 2.2; 3.9 to 4.7 |
| | 12 | 700,000 | 70,000 | 202 ms | 138 ms | yes | 2.9; 2.7 to 3.8 |
| | 24 | 750,000 | 75,000 | 432 ms | 214 ms | no | 3.0; 1.4 to 3.3 |
| | 24 | 850,000 | 85,000 | 326 ms | 258 ms | no | 3.4; 1.3 to 3.8 |
| | 24 | 1,000,000 | 100,000 | 393 ms | 322 ms | no | 3.6; 1.5 to 4.1 |
| `lab` | 3 | 120,000 | 60,000 | 229 ms | 101 ms | yes | 4.0; 3.5 to 3.7 |
| | 3 | 160,000 | 80,000 | 340 ms | 188 ms | no | 4.6; 3.9 to 4.0 |
| | 24 | 160,000 | 80,000 | 440 ms | 257 ms | no | 2.8; 1.0 to 2.9 |
| | 24 | 200,000 | 100,000 | 307 ms | 184 ms | for 7 of the 8 | 3.7; 1.3 to 3.3 |
| | 24 | 240,000 | 120,000 | 397 ms | 309 ms | for 5 of the 8 | 3.8; 1.5 to 3.8 |

A tenth of `lookups` is writes. Five times 300,000 would bring 150,000 a second to one committer, which here misses the p99 from about
75,000 on. The write rate does not fall as servers are added, but no run on 24 held for all eight.

**Losing a site.** With all machines 2 ms apart and `lab` at 200,000 on 24 servers, the committer and seven other servers were cut off
from everything. Writes stopped for 0.54 s, and no request failed. The p99 reached 2.3 s and was back under 250 ms after 5 s, but
for one more spell of 3 s. The 16 that were left answered 200,000 a second over the 45 s. Each of the eight machines ran
`coppice bench lab --rate 25000 --workers 5000 --connections 500 --duration 45s`, as its output shows; that does not record `--entries` or `--large-run`.

[The journal](scale-out.md) has the designs that were tried, a profile of the committer, and what a million writes a second would need.

