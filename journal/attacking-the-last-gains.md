# Attacking the last gains

This was an independent attempt on 54521672, on real processes and a busy machine. It found no stale answer, no loss and no write that waited without end.

## Announcements

The check is that of [the earlier attempt](attacking-announcements.md), with new routes: S3's deletes and a put over an empty directory, restores from the trash, a move that a quota first refuses,
an import and then a move, and expiry. In two more, a mount's token was revoked or replaced by a narrower one, at times while it was stopped, and its directories were then changed.

| store, mounts and faults | rounds | of which vouched for | expiries | stale | slowest round |
|---|---|---|---|---|---|
| calm, no fault | 46 | 36 | 0 | 0 | 4.4 s |
| hostile, no fault | 128 | 120 | 0 | 0 | 5.8 s |
| hostile; committer killed or paused, mounts cut off | 109 | 95 | 133 | 0 | 10.3 s |
| that, with stopped mounts, the earlier routes too, and 45 mounts with no `--crowd` | 267 | 224 | 190 | 0 | 9.9 s |
| hostile, `replicated`, 39 mounts; pauses, cuts, and five failovers in a row | 154 | 101 | 224 | 0 | 16 s |
| calm, with the planted bug `skip-term` | 86 | 62 | 38 | 28, and 11 calls failed | |

In the first two runs, four routes changed nothing and expiry was not seen, so they prove less. In the next three, only 7 expiries came within a term of a walk. The planted run had no revocations.
One `stat` on a mount with `--timeout 5s` gave `EHOSTDOWN` among the faults, and one import was cut short by a kill and said so.

## Memory and feeders

`bench lab` ran on the hostile store, while probes wrote through one server and read through another. Each server seemed to have a machine of its own.
The cgroup's limit was a mock file, so the kernel enforced nothing, and the figure is the peak resident size. An idle server had 46 to 58 MiB. No answer was wrong, and `fsck` found no damage.

| servers and faults | operations/s | limit, MiB | largest server | p99 of writes | slowest probe |
|---|---|---|---|---|---|
| 3; committer killed 4 times | 2,000 | 1,024 | 763 | 74 ms | 0.2 s |
| 3, with a million entries; killed 5 times | 6,000 | 2,048 | 1,513 | 73 ms | 0.6 s |
| 3 and 9 followers; committer killed, followers killed or paused three at a time | 1,000 | 768 | 330 | 78 ms | 0.2 s |
| that, with three followers of 2802e2b1 | 5,000 | 1,024 | 765 | 684 ms | 0.5 s |
| that, with new ones alone and no pauses | 5,000 | 1,024 | 765 | 236 ms | 0.5 s |

The 684 ms had no control. It may be the clients of the paused followers, or the machine.

## Pins

After the history had passed a directory's name, `mount --at` read it rightly by name, by number, with `--root`, with a narrow token and from 2802e2b1. So did `get`. A path outside it was refused.
Once the name was released, one mount's pin alone kept it through collections and an audit. It expired after the unmount.

## The audit

2802e2b1 made 8,000 restores and 8,000 items of trash on the hostile store, and erased a tiny file. After the upgrade, all servers were killed a few seconds after the start of each of eight audits.
The third audit found the catalog rewritten, and the audit passed after ten minutes. Servers without their disk caches then had all the trash and files, and `fsck` of both releases found no damage.
Just after that audit, eight files among the store's and the servers' still had the erased bytes. Their names were not noted, and they may all have been the servers' caches. 17 s later, with those caches removed, none had.

## Other checks

The outside check's `kept`, `vouched` and `leased` passed on seed 7741. So did 44 reproductions of the worst mended bugs.

## What was not tried

A real cgroup, which also counts the page cache. Checkpoints of hundreds of MiB between feeders, or a thin link there. A catalog too large for one hurried step. A frozen clock, or a restore from a backup under live mounts.
