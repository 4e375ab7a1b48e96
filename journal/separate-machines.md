# Power cuts and real partitions

**The problem.** `coppice torture` runs on one machine. A killed process leaves the page cache behind, so a missing
`fsync` would pass, and its partitions are proxies that carry only what we thought to send through them.

**The result.** On separate machines, 34 faults in 925 s of load lost nothing and gave no wrong answer: 2.8 million
acknowledged writes checked against the model, and 8.0 million more by the benchmark. No bug of the system turned up.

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
