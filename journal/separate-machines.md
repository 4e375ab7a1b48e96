# Power cuts and real partitions

**The problem.** `coppice torture` runs on one machine. A killed process leaves the page cache behind, so a missing
`fsync` would pass, and its partitions are proxies that carry only what we thought to send through them.

**The result.** On separate machines, 34 faults in 925 s of load lost nothing and gave no wrong answer: 2.8 million
acknowledged writes checked against the model, and 8.0 million more by the benchmark. No bug of the system turned up.
It was done [again at format 6, through mounts](#again-at-format-6-through-mounts).

## How

Seven virtual machines, at 4d48cf2, with tokens and TLS: three servers and the `hostile` fake store on 4 cores each, two
of 8 cores for the load, and one for the audit. `--history 20s --trash 20s`, so collection ran throughout. A power cut
ended the programs without closing their connections, and dropped whatever they had not synced, at the store too.
Partitions dropped packets. Traffic went through tunnels on the machines' own cores, so the times are only a guide.

Two loads ran side by side, on one tree for all runs:

    coppice bench lab --rate 20000 --duration 290s --entries 200000 --audit-server d:7300
    coppice torture attach --rate 2000 --duration 290s --history 20s --trash 20s --audit-server d:7300 -v

`torture attach` was added for this: [torture's](torture.md) load, checks, audit and `fsck --data`, and no faults. The
auditing server was started afresh as each load ended. Without faults, for 25 s beside `attach`, the benchmark held
20,000 a second, with a p99 of 164 ms for writes and 171 ms for reads.

| run | power | partitions | lost machines | power, slow disks |
|---|---|---|---|---|
| seconds | 290 | 290 | 260 | 85 |
| faults | 10 | 19 | 3 | 2 |
| offered a second: `bench` + `attach` | 20,000 + 2,000 | 20,000 + 2,000 | 10,000 + 10,000 | 20,000 + 2,000 |
| `bench`: operations answered | 5,799,954 | 5,799,883 | 2,600,000 | 1,699,975 |
| `bench`: write p50, p99 | 0.48, 18.2 s | 0.30, 5.2 s | 0.08, 0.48 s | 2.4, 11.9 s |
| `bench`: files audited | 674,674 | 627,986 | 494,412 | 828,180 |
| `attach`: operations answered | 749,917 | 784,382 | 2,858,323 | 235,462 |
| `attach`: acknowledged writes | 434,668 | 444,634 | 1,782,139 | 129,301 |
| `attach`: unknown outcomes | 10,277 | 11,083 | 36,002 | 3,214 |
| `attach`: entries audited | 336,772 | 339,676 | 1,441,717 | 99,779 |
| collections finished | 12 | 15 | 13 | 4 |
| wrong, lost or damaged | 0 | 0 | 0 | 0 |

Half of the benchmark's operations are writes; its analysts delete most of the files before the audit. Unknown outcomes
come without faults too, since one client in each round gives up early on purpose. The last `coppice fsck --data` read
486,672 nodes, 2,013,606 bodies and 10,246 commits under a tree of 3,322,288 files in 24 s: no damage, and 2 MB of leaks.

## What each fault cost

The longest gap between acknowledged writes, for each time that it was done. A dash is under 0.25 s.

| fault | lasting | gap, s |
|---|---|---|
| power: the committer | 5 s | 0.79, 0.60 |
| power: another server | 5 s | -, 0.26 |
| power: the store | 3 s | 3.95 |
| power: all three servers | 3 s | 10.6 |
| power: all three and the store | 3 s | 12.0, 11.1 |
| the same, and again 4 s into the recovery | 3 s each | 13.4 for both |
| the same, with the servers' disks held to 300 operations a second | 3 s | 10.1, 11.4 |
| the committer cut off from the other servers, but not from clients or store | 7 s | 0.58, 0.75, 0.38 |
| the committer cut off from everything | 7 s | 0.64, 0.59, 0.75 |
| one way: the committer is not heard | 7 s | 0.42 |
| one way: the committer does not hear | 7 s | 0.81, 0.96 |
| one way: another server is not heard (twice), or does not hear | 7 s | 0.27, 0.36, 0.40 |
| the committer cut off from just one other server | 7 s | 0.47, -, - |
| each server on its own | 5 s | 5.8 |
| the committer cut off from the store only | 10 s | 5.2, 5.1 |
| another server cut off from the store only | 10 s | - |
| the committer's machine destroyed, and replaced by a blank one | 42 s, 40 s | 0.57, 0.54 |
| another server's, so that no first disk was left | 40 s | - |

Each replacement was started with the same command as the server before it, and served and voted within 7 s; its joining
cost a gap of 0.39 to 0.49 s. No fault needed anything else of an operator.

Two gaps are long. When every server loses its memory, the newest commits are only in the store, which hides them for
up to 10 s. And a committer without a store takes 5 s to decide that the trouble is its own.

## The check can fail

- A file written without a sync on each of the four machines was empty after the power cuts.
- With the register's `fdatasync` taken out, one power cut of all failed the run: the servers came back with no tree.
- With the fake store's sync of each object taken out, it failed too: no server had loaded the tree 38 s later.

Both show as a want of progress, and neither as a wrong answer.

## What went wrong, and what is not shown

- The rehearsal's one violation was `attach`'s own. It kept the 5 s that torture's `fsck` waits for an object, which
  suits a store that has been calmed, and took a fresh pack for lost. It now waits the 30 s of `coppice fsck` (8fc7176).
- A power cut planned for the end of the third run came after its load, and is not counted. The fourth run made up for it.
- After the first run `attach` took 53 s to finish its rounds, against 4 to 13 s after the others. The cause is not known.
- No block was torn, and no disk lied about a sync. Five members, and a new member at a new address, were not tried here.

## Again at format 6, through mounts

**The question.** The runs above were of format 2, and through the SDK alone. Since then a write is answered at its first copy, or from the members' disks,
and mounts have read leases, named writers and locks that linger. Does all that a program on a mount was told still hold when the power is cut,
when a link fails one way, and when a member's or its own machine is destroyed? One machine cannot say: its page cache outlives every process.

**The result.** At 1fc96e3e, 27 faults in 670 s lost nothing and gave no wrong answer, under either rule. An earlier run found a bug of the benchmark's check, and none of the system.

**How.** Eight virtual machines with 32 cores in all, tokens and TLS: three members, the `hostile` store, three workers, and one for the record and the audit. History and trash were 30 s.
Two workers each ran the first command, and the last machine, which no partition cut off, ran the second:

    coppice bench lab --via mount --rate 1000 --workers 500 --frontends 4 --entries 20000 --audit-server h:7300
    coppice torture attach --rate 500 --tracks 8 --history 30s --trash 30s --audit-server h:7300 -v

Both keep their record in memory, so neither can speak for a destroyed machine. For that, 17 more programs on each of the three workers told a recorder on the last machine of each call and answer before going on.
They created, renamed, rewrote and removed files, appended to one log, synced a file that stayed open, wrote under `flock` and `fcntl` locks, and read one another's counters, also under read leases.
One on each worker kept a lock that the others waited for. Afterwards all of it was compared with the tree, through a new server and a new mount. The script is `witness.py` in 75b5ab0c.

| | b0452a31, `stored` | b0452a31, `replicated` | 1fc96e3e, `stored` | 1fc96e3e, `replicated` |
|---|---|---|---|---|
| seconds; faults | 330; 9 | 140; 4 | 470; 19 | 200; 8 |
| `bench`: operations through mounts, none of which failed | 635,105 | not noted | 919,915 | 379,999 |
| `attach`: acknowledged writes | 181,980 | 101,578 | 245,133 | 115,527 |
| recorded: acknowledged writes; reads | 68,084; 274,356 | no verdict | 83,516; 382,764 | 66,717; 165,056 |
| collections | 15 | 2 | 16 | 6 |
| reported as wrong, lost or damaged | **7** | 0 by `bench` and `attach` | 0 | 0 |

The longest gap between `attach`'s acknowledged writes at 1fc96e3e, in seconds. A dash is under 0.25 s. The power stayed off for 4 s.

| fault | `stored` | `replicated` |
|---|---|---|
| power: the committer | 0.45, 0.45 | 0.70 |
| power: another member | - | - |
| power: the store | 8.1 | |
| power: all members and the store | 12.0 | 8.9 |
| the same, and again 4 s into the recovery | 17.0 for both | |
| one way, for 6 or 7 s: the committer is not heard | 0.49, 0.54 | 0.53 |
| one way: it does not hear | 0.72, 0.67 | 0.75 |
| one way: another member | -, - | |
| one way, for 14 s: workers and the members | -, -, - | - |
| a member's machine destroyed, and replaced by a blank one | - | 0.50 (the committer's) |
| a worker's power cut; its machine destroyed | -; - | destroyed just before the power cut of all |

A worker that died or was cut off lost its lock to a waiter 8.4 to 8.7 s after its last write, or 22 s when all servers lost their power too.
Only mounts that had been cut off with a lock gave `EIO`, and none of their late writes replaced the next holder's. A dead worker's open file had every synced byte, and `coppice cat` refused it as unfinished.

**The check can fail.** One worker got a mount whose `close` and `fsync` saved nothing, and whose read lease never ended. It was cut off one way, and then lost its power.
The check reported 73 stale reads, and a file that lacked 1.5 MB of synced bytes. Killed on one machine, the same mount also gave six reports of writes lost under a lock.

**What went wrong, and what is not shown.**

- The seven reports match [a mistake of the benchmark's](bugs/bench-takes-a-failed-close-for-no-write.md), which was reproduced on one machine. That run did not log which call had failed.
  With the mend, four more such partitions gave none.
- The second run's record got no verdict: we had set too short a time limit, which ended its check after about 45 s.
- In the last run, as the loads started and before any fault, the lead went to another member and back. Each change cost under 0.5 s. The cause was not looked for.
- The load was about 3,500 operations a second, far from a peak. Syncs were not taken out of the servers again. `--kernel-names`, `coppice run`, S3 and five members were not tried.
