# Figures of earlier code

These are the measurements up to 0fba283, before format 6 and the new mount. [The README](../README.md#figures) has the current ones.

Unless a section says otherwise, three servers, the `hostile` store and the load all ran on an otherwise idle 32-vCPU virtual machine, with collection on.
Its host had other tenants. Latencies are in ms, from when an operation was due. A run *holds* if both p99s are within 250 ms.

**Only the next three sections have figures for code that stores format 3.** All [the rest](#older-code) is of older code, and has not been measured again.

From 50,000 a second `bench` does not use the defaults: it starts the servers with `--reserve`, so each takes over 7 GiB at once,
and lets each process use 20 of the 32 cores.

## What the fixes cost

`coppice bench lab --rate N`, three runs each, alternately, with `--workers 40000` above 20,000 a second. 9ef8606 is from before over 200 bugs were mended.
No run had a wrong answer.

| rate, time | commit | answered a second | write p50 | write p99 | read p99 | CPU for each, µs | held |
|---|---|---|---|---|---|---|---|
| 20,000, 25 s | 9ef8606 | all | 49, 49, 50 | 98, 99, 98 | 7, 8, 9 | 261, 271, 275 | 3 |
| | 48061c5 | all | 58, 57, 61 | 104, 100, 116 | 10, 7, 24 | 278, 275, 304 | 3 |
| 120,000, 30 s | 9ef8606 | all | 60, 63, 63 | 113, 121, 124 | 23, 25, 30 | 125, 122, 122 | 3 |
| | 48061c5 | all | 74, 76, 72 | 133, 146, 131 | 34, 52, 39 | 128, 125, 129 | 3 |
| 150,000, 30 s | 9ef8606 | all | 75, 97, 67 | 175, **320**, 130 | 62, 206, 38 | 98, 91, 103 | 2 |
| | 48061c5 | all | 93, 84, 90 | **309**, 149, 170 | **430**, 102, 179 | 107, 109, 107 | 2 |
| 200,000, 25 s | 9ef8606 | all | 94, 89, 103 | 221, 165, **277** | 120, 67, 141 | 77, 78, 74 | 2 |
| | 48061c5 | 198,000, 192,000, 190,000 | 141, 158, 249 | **never sent** | **never sent** | 89, 91, 90 | 0 |

So 120,000 held every time, 150,000 in two runs of three, and 200,000 no longer does: over 1% of its operations were never sent. The host was busy during many runs, and the older code missed twice too.

Everyday work through a mount, on `coppice dev`, in seconds. Each figure is the median of three runs, alternately, with their range, and every task succeeded.
Other work overloaded this machine, so the short tasks are rough.

| | 9ef8606 | 48061c5 |
|---|---|---|
| unpacking 100 small files | 8.7 (8.2–8.8) | 11.7 (11.6–11.7) |
| `rm -rf` of those | 4.0 (3.8–4.1) | 5.2 (5.0–5.2) |
| `git clone` of those | 13.9 (13.2–14.2) | 18.1 (18.0–19.9) |
| 100 sqlite transactions | 49 (49–52) | 69 (68–73) |
| writing 64 MiB | 0.48 (0.43–0.50) | 0.66 (0.42–0.75) |
| 64 threads write 640 files in one directory | 0.83 (0.83–0.90) | 2.1 (1.3–3.1) |
| 64 threads write and rename 256 temporary files | 23 (23–25) | 27 (26–27) |
| two mounts append 100 lines under `flock` | 8.7 (8.7–8.9) | 12.4 (11.2–12.4) |

[The journal](cost-of-the-fixes.md) says where else the fixes cost something, and has the earlier runs.

## 200,000 a second, before and after format 3

`coppice bench lab --rate 200000 --workers 40000 --duration 30s`, three runs each, alternately, on a quiet machine of 32 cores.

| commit | | write p99 | read p99 |
|---|---|---|---|
| 4a0cee3 | format 3; tokens on; every server killed before the audit | 152, 156, 176 | 67, 57, 60 |
| 5a420a6 | format 2; tokens off | 164, 142, 152 | 73, 56, 58 |

The ranges overlap, so these runs show no difference. They are too short to count as [sustained](#sustained). 4a0cee3 is from before
the limits for each token and the sharing of the link to the store, which have not been measured at this rate.

## Through mounts and S3

`bench lab --via mount` and `--via s3` have run only on a machine that other work overloaded. There four mounts held 1,000 operations a second, and answered
2,086 of 4,000; four S3 endpoints held 3,000. The aims of 20,000 and 50,000 have not been tried. [The journal](mount-speed.md) has the runs,
and those of [large reads](reader.md), [writes](writer.md) and [fresh files](handover.md), which are as rough.

## Older code

From here on, figures are of b21d89d unless they name another commit. A row is one run unless it gives a range. No run of b21d89d had a wrong answer or an error.

**`lab` held 210,000 operations a second for 10 minutes;** the target is 200,000. There was little to spare: of three later runs of a minute, [one missed](#the-highest-rate-against-the-baseline).
Without `--reserve`, 200,000 just held for 45 s, in 3.5 GiB a server. `lookups` missed its target.

### Sustained

`bench` reports a rate as *sustained* only if it holds for 10 minutes on the `hostile` store with tokens on, at least two collections free data,
garbage no longer grows, and the audit passes after every server has been killed. Garbage counts as growing if the bucket's mean size in the last third of
the run exceeds that in the middle third by over 5%, beyond any growth of the live tree.

The runs below are older than that verdict. They had tokens off, and were audited while the servers that took the load still ran.
The highest rate that has had the verdict is [10,000 a second](benchmark.md), on a busy machine.

`coppice bench lab --workers 40000 --duration 10m --series --rate N`

| offered and answered | write p50 | write p99 | read p99 | collections | largest server | metadata bytes a write | metadata PUT/s | holds |
|---|---|---|---|---|---|---|---|---|
| **210,000** | 90 | 190 | 93 | 19 | 7.4 GiB | 754 | 137 | yes |
| 240,000 | 100 | **274** | 175 | 14 | 7.5 GiB | 743 | 132 | no |
| 250,000 (10c911a, with timing hooks) | 100 | 245 | 146 | 14 | 7.4 GiB | 733 | 133 | in time, but [garbage grew](garbage.md#keeping-up) |

The bucket at its largest, in GiB:

| minutes | 1–2 | 3–4 | 5–6 | 7–8 | 9–10 |
|---|---|---|---|---|---|
| 210,000 | 4.5 | 6.3 | 6.4 | 6.8 | 7.0 |
| 240,000 | 6.0 | 9.6 | 9.0 | 9.2 | 9.1 |

At 240,000 it levelled off. At 210,000 it rose and fell, but its peaks still crept up and the last was the highest, so that run alone
does not show where it stops. Single seconds had a write p99 over 250 ms: 23 of the 600 at 210,000, and 70 at 240,000.

The limit is the machine. About 26 of its 32 vCPUs are busy at 250,000, 9 of them with the load, and whatever takes a few more for a moment
[shows in the tail](parallel-apply.md).

### Latency against load

![Write and read p99 against load, for b21d89d and the baseline](latency.svg)

`coppice bench lab --workers 40000 --rate N --duration D`. CPU is that of all three servers.

| offered | for | answered | write p50 | write p99 | read p99 | CPU µs an operation |
|---|---|---|---|---|---|---|
| 120,000 | 25 s | all | 58 | 106 | 20 | 120 |
| 200,000, `--server-flag=--reserve=false` | 45 s | all | 91 | 248 | 141 | 82 |
| 210,000 | 10 min | all | 90 | 190 | 93 | 76 |
| 210,000, `--tls` | 45 s | all | 89 | 161 | 67 | 76 |
| 210,000, `--big-run` | 45 s | all | 88 | 200 | 84 | 75 |
| 240,000 | 10 min | all | 100 | 274 | 175 | 68 |
| 500,000 | 20 s | 408,000 | 2,556 | never sent | never sent | 45 |

Overloaded, the cluster gave no error and kept to 7.2 GiB a server; what it could not take waited in the workers.
On a run of a million files (`--big-run`) the slowest move took 171 ms, clone 162, delete 314 and listing 2,054. Naming a version took 152.

### The other workloads

`coppice bench WORKLOAD --workers 40000 --rate N --duration 2m`. Each is offered its target, and answered it.

| | offered | write p50 | write p99 | read p99 | bytes a write | metadata PUT/s | holds |
|---|---|---|---|---|---|---|---|
| `moves` | 50,000 | 60 | 112 | | 194 | 131 | yes |
| `bigdir` (c95e087) | 100,000 | 72 | 156 | | 914 | 139 | yes |
| `lookups` | 400,000 | 120 | **328** | 250 | 927 | 128 | no |

`bigdir`'s 14.5 million entries were audited in 16 s. At b21d89d its p99 was 122, but the audit [did not end](huge-directories.md).
`lookups` held for 25 s (225 and 166, before 6ee997d), and not for 2 minutes. It too is bound by the machine: the load alone takes 8 to 10 cores.

### The highest rate, against the baseline

60 s each, alternately, in the order shown: `coppice bench lab` for the baseline (88b0b95), and with `--workers 40000 --rate 210000` for c95e087.
The last column is the time that the machine's 32 vCPUs, together, waited for its host. No run had a wrong answer or an error.

| | operations/s | write p50 | write p99 | read p99 | holds | waited, s |
|---|---|---|---|---|---|---|
| baseline | 20,000 | 123 | 240 | 61 | yes | 4 |
| c95e087 | 210,000 | 96 | 237 | 113 | yes | 19 |
| baseline | 20,000 | 119 | 229 | 58 | yes | 1 |
| c95e087 | 210,000 | 98 | 249 | 140 | yes | 57 |
| baseline | 20,000 | 118 | 235 | 65 | yes | 2 |
| c95e087 | 210,000 | 104 | **342** | 210 | no | 330, with the `bigdir` run above |

### At 20,000 a second, against the baseline

`coppice bench lab`: 4,000 workers for 60 s, three runs each, alternately. It is the highest rate at which the baseline was seen to hold.

| | target | b21d89d | [baseline](baseline.md), 88b0b95 |
|---|---|---|---|
| write p50 | 75 | 48–49 | 114–123 |
| write p99 | 150 | 97–100 | 225–236 |
| read p99 | 20 | 6 | 57–61 |
| swings (updates of the root) a second | 200 | 45 | 24–26 |
| metadata PUT/s | 200 | 133–134 | 307–341 |
| metadata bytes a write | 1,024 | 830–872 | 3,728–3,904 |
| CPU µs an operation | | 257–261 | 318–367 |
| largest server, GiB | 8 | 2.2–2.3 | 6.3–6.5 |

The same load with one setting changed. The default cadence is 15 ms.

| | commit | for | answered | write p50 | write p99 | read p99 | swings/s | PUT/s |
|---|---|---|---|---|---|---|---|---|
| `--server-cores 2` | b21d89d | 30 s | all | 48 | 102 | 45 | 45 | 135 |
| `--server-flag=--cadence=5ms` | e6f3d1f | 15 s | all | 51 | 97 | 9 | 65 | 390 |
| `--server-flag=--cadence=40ms` | e6f3d1f | 15 s | all | 56 | 112 | 6 | 24 | 54 |
| `--server-flag=--max-batch=1 --server-flag=--cadence=1ns` | e6f3d1f | 10 s | 259 | | over 10,000 | | 81 | 2,225 |

Two 2-minute runs side by side on another machine, one with `--server-flag=--gc-every=-1s`, both held, with a write p99 of 100 ms (e9dce62).

### Losing a server

`coppice bench lab --workers 40000 --duration 24s --series --rate N FLAG`

| | rate | longest gap | target | seconds with a write p99 over 250 ms | the run's write p99 |
|---|---|---|---|---|---|
| `--kill-committer` | 100,000 | 233 | 1,000 | 1 | 123 |
| | 210,000 | 252 | | 1 | 233 |
| `--pause-committer` | 100,000 | 615 | 1,000 | 2 | 553 |
| | 210,000 | 574 | | 2 | 643 |
| `--restart-committer` | 100,000 | 145 | 300 | 0 | 118 |
| `--kill-other` | 100,000 | 96 | | 0 | 109 |

Two more runs are from another, busy machine, at 796ff5e. Through a 15 s brownout at 20,000 a second, 7,000 to 20,000 were
answered each second, with no error and a p99 of up to 6.6 s, which was back 4 s after it ended. Beside a greedy client
(49,000 a second from 20,000 workers on one connection), each second's write p99 in `lab` stayed between 88 and 145 ms.

### The request bill

The lab's 30 million files a day are 350 creates a second, which `coppice bench lab --rate 850 --workers 1000` makes.
That took 132 metadata PUT/s and no GETs (8694d76, on another machine): 11.4 million requests, or **$57 a day** at S3 Standard's
list price of $0.005 for 1,000. Storage and uploads of files' bodies come on top. Commits follow a cadence, so the bill is about the same at
240,000 operations a second, and a 40 ms cadence cuts it to some $23. At this low rate a write costs 1,358 bytes of metadata, which is over 1 KiB.
That was before commits had [spares](spares.md), which nearly double the PUTs, and so the bill.

### Against JuiceFS

Its best run was 38,400 operations a second. Ours is 5.5 times that, so the aim of ten times is missed, and its lone write is much faster
than ours. That was between libraries: see [against-juicefs.md](against-juicefs.md#before-the-two-libraries).
