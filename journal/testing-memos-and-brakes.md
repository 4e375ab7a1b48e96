# An independent test of memos, gates and brakes

It tried to break [memos.md](memos.md), [storms.md](storms.md) and [unsteady-servers.md](unsteady-servers.md) on real processes, on the `hostile` store and a busy machine.
It found that [the brake held a steady job back](bugs/brake-held-a-steady-job-on-a-busy-machine.md), and that [a fast clock deleted probes](bugs/a-fast-clock-deleted-awaited-probes.md).

## The register

Two writers recorded each acknowledged name, and all were looked for after each fault. `torture attach` checked the crashes too.

| what was tried | result |
|---|---|
| Crashes in turn and together, with one of three or two of five down; a member started twice; a newcomer that crashes | It rejoins in 0.5 to 2.4 s. |
| An old disk beside a laggard, with its memo kept, lost or restored too; a disk and a memo left behind by a member that ran elsewhere; a removed member | Nothing is served. |
| Two old disks, with another crash during the wait; a wrong `vouch` | The servers stop, and `recover` brings back every write. Under `replicated`, three writes of the last 0.3 s went with the disks, as that rule allows. |
| A power cut of all; a right `vouch` | Writes come back in 13 s. |
| The upgrade from b2cf8374, in turn and all at once | Nothing is lost. |
| 200 ordinary and 200 harsh schedules from seed 7310000; `torture`, seeds 7311 and 7312; the outside check's `greed`, `stalls`, `slow-store` and `five`, seed 7321 | All pass. |

With one member down, a matching memo was twice not enough, and the cluster waited for the third. Once, in 14 rounds of quick crashes, a member died between a promise and its group.
And once the others had formed a group while it was down. Both are safe, and the manual names them.

## Bulk work beside a steady load

A load of 1,500 operations a second and two busy loops shared the cluster's two cores. Each figure is one run, in seconds, and each count of entries was right.

| | b2cf8374 | with gates |
|---|---|---|
| `put -r` of 40,000 files | 3.0 | 15.2 |
| `find` over 520,000 | 2.6 | 8.0 |
| a mount's `ls` of 40,000 | 0.4 | 0.4 |
| a task of 3,000 files | 2.0 | 2.0 |
| an S3 listing of 11,111 | 4.5 | 4.8 |

So nobody starves, but a busy machine holds bulk work near its lowest rate. A backup was not tried.

## The write p99 of 3.4 s

At 20,000 a second beside twelve busy loops on four cores, both b2cf8374 and the new servers fell seconds behind: they answered 16,800 and 14,000 a second, in one run each.
No server called itself unsteady, and the lead stayed. The brakes do not reach that benchmark's workers, which share one token and make a few requests a second on each connection.
So overload is enough to explain that run.
