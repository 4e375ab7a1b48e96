# The main job through mounts

## The problem

The lab's workers are unchanged programs, so the rate that counts is that of system calls on mounts. It was 4,000 a second on 32 cores. The aim was 40,000, and 70,000 with `--kernel-names`.

**That was missed.** On a quiet 32-core virtual machine 20,000 a second held in one run of 9 s, with a write p99 of 242 ms. With more on offer about 25,000 were answered.
On a machine that had other work, 20,000 did not hold. All runs are of `coppice bench lab --via mount` on the `hostile` store, and each was made once unless it says otherwise.

## The budget of an operation

At 40,000 a second, 32 cores give 800 µs for each. An operation is about 15 round trips to its mount, of which 13 are lookups.

| | before, at 16,000 offered and 11,000 answered | after, about 23,000 answered, same machine | after, at 20,000, the quiet machine |
|---|---|---|---|
| reads of a server | 2.6 | 1.7 | 1.9 |
| writes of a server | 1.6 | 0.9 | 0.95 |
| µs in the mounts | 966 | 390 | 681 |
| µs in the callers | 278 | 210 | 363 |
| µs in the servers | 418 | 200 | 234 |
| µs in the store | 10 | 9 | 16 |

The writes and the servers' part fell by changes that other entries describe. The middle column is scaled by the rate that was really answered.

## The roofline, and a wrong guess

A prototype on 8 cores had put the limit at 50,000, from 8 µs for a round trip. That is its cost when caller and mount share a core.
Otherwise each half of a round trip wakes another core, and in a virtual machine that is an exit to the host:

| a `stat` at depth 12, every answer from memory | µs |
|---|---|
| caller and mount on one core | 103 |
| as the scheduler places them | 805 |
| with `--kernel-names` | 4.5 |
| before this work: on one core; as placed | 830; 1,604 |

In profiles, waking the caller was 16 to 22% of a mount's time on one machine and 36% on the other, or about 14 µs each time. Going to sleep and waking the mount were a third to a half of the callers' time.
The kernel's part of mounts and callers is 330 µs an operation on the first machine, and 550 to 700 on the second. With the servers' 200, mounts whose own code cost nothing would reach 60,000 on the first and about 40,000 on the second,
with no processor left idle. A p99 of 250 ms needs some. The default cannot have fewer round trips, since names that the kernel keeps [are not exact](kernel-names.md).
FUSE over io_uring answers on the caller's core, and is the way forward. It is switched off in the kernel that we develop on.

## Each change by itself

Two mounts at 2,400 a second on five cores of a busy machine, three runs each, in turn. A dash is a run that fell behind.

| | µs in the mounts | reads of a server |
|---|---|---|
| all on | 434, 496, 249 | 1.52, 1.32, 1.41 |
| without one processor and the collector's headroom (`base/frugal`) | 608, 608, 574 | 1.38, 1.41, 1.35 |
| without answering lookups in the device's reader | 549, 580, - | 1.79, 1.38, - |
| without [subtrees](quiet-subtrees.md) | 506, 467, - | 1.60, 1.52, - |

One processor costs latency: the write p99 was 146, 317 and 1,516 ms with it, and 126 to 199 without. It was kept because the whole machine runs out of processors first, and a mount takes more within 40 ms of filling one.
Subtrees matter little to `lab`, whose inputs are mostly asked for once. They are for this, a Python program that imports 284 modules, which takes 0.15 s from local memory:

| | first start | later starts |
|---|---|---|
| before | 2.0 s, 1,148 reads | 1.4 to 1.7 s, 978 reads |
| now | 1.2 s, 375 reads | 0.52 to 0.56 s, 0 or 1 |
| with `--kernel-names` | 2.0 s, 389 reads | 0.29 to 0.33 s, 2 |

## The bottleneck, as it moved

| limit | cause | cure |
|---|---|---|
| 11,000 | the mounts' processor time | the changes above |
| 14,000, with cores idle | A mount had more finishes under way than a write can name, so each write first waited for a commit. | Finishes go in groups. |
| 23,000, with cores idle | The groups were applied on the committer's serial path. | They are applied in parts. |
| nothing for 4 to 10 s, under overload | A group of 32 or more queued behind ordinary writes, and waited on its server for blocks. Each write that followed it went back to the front of the queue every 5 ms by itself, copying the queue. | Groups queue as ordinary writes, and their followers go back together. The one overloaded run since had no such gap. |
| 25,000 | Processors. The commit loop is then busy 92 to 99% of the time, and makes 12 to 36 commits a second. In one profile it ran for only a third of the time, so it seems to be waiting for a core, or for its helpers to get one. | none yet |

The kernel also kept an inode, and so the mount a node, for every file that had gone through it: millions in ten minutes. Mounts now have it forget the old ones (`prune.go`). The gain was not measured by itself.

## What did not help

| tried | result |
|---|---|
| `--kernel-names` at 50,000 offered | 29,000 answered, with a profile like the default's. At 2,000 a second it cuts 13 lookups to 4.4, but on a full machine the walker makes too few. It now takes the busiest names first, which has not been measured on a quiet machine. |
| `--ack replicated` at 30,000 offered | 26,000 answered: the store is not the limit. |
| `--no-leases` | 12,000 answered, with a write p99 of 360 ms, at 12.8 reads an operation. |
| `SCHED_BATCH`, or a higher priority, for the mounts | no difference beyond the noise |
| a lower priority for the load | perhaps 15% more answered, unevenly |
| `GOMAXPROCS=12` for the servers and the load | The loop was less busy, and the rate the same. |
| each mount and its workers pinned to one core (commit 48a6fbdc) | 24,000 answered on the busy machine, as without. Real jobs are not placed so anyway. |

## What is left to try

- Every create first looks its name up at a server: 0.4 reads an operation. A lease on a directory that only its maker writes would save that, but a new committer could not tell such directories from others.
- A new place costs three reads before it is held. The committer could vouch for the first answer.
- The reader could spin for the next lookup of a path, which would save a lone program one waking in two. [It does now](waking-cores.md).
- The benchmark's one mount for 200 workers is reasoned and not measured: with one for 312, each used 0.85 of its processor at 20,000 a second.
