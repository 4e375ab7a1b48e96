# Vouching for a first walk

## The problem

Among 4,000 mounts an operation made 4.6 server reads in turn. A grant of a place comes too late for a path that is walked once, and [only a promise to all mounts](fewer-lookups.md#what-is-left) can help there.
[An earlier design](announcements-tried.md) reached 1.5, and its code was lost. [read-leases.md](../docs/design/read-leases.md#a-first-walk) describes the one that is built now.

## The options

| option | verdict |
|---|---|
| The earlier design: each answer brings all announcements since the last, and so renews all that the mount knows. Places go. | Not built again. Under `--allow-other` a directory's times are good for a second, so a thin mount must read an old path again however long its names are vouched for. It also needs a history of announcements, a filter by rights, and rules for gaps, recoveries and new tokens. And everybody pays for each move. |
| Servers grant places with their answers. | Not built. There would be more holders, and each dead one stalls a move for 4 s. |
| **An answer vouches only for the directories that it brings, for one short term. Places stay, for what a mount returns to.** | Chosen. Nothing is sent to mounts, so a token can learn nothing, and nothing must be caught up with. A failover or a recovery has nothing to empty. The term need only outlast a round trip, so it is 100 ms and not 250. |
| Vouch only for directories that have long been quiet. | Not built. Subtrees do that already. The cold paths are in runs that are seconds old, and are being written. |

The stored format is as it was. The announcements are one row of the catalog, which earlier releases replay and ignore. Such a committer recalls `/` before it moves a directory, and its notices tell no term, so mounts forget what was vouched for.

It is on only from 32 mounts. We chose that number without measuring: with few mounts, the 140 ms that a directory's rename then costs seemed the worse bargain.

## What each part gains

`bench lab --via ghost --frontends 160 --rate 800 --workers 400 --rtt 4ms --allow-other --servers 3 --entries 100000 --large-run 10000 --warmup 20s --duration 16s --seed 7`, which is one load machine's share of the main job.
Six of these ran side by side on 32 cores. In the first and third round the host took half of the processor time, so the term grew: trust the counts of the second.

| | reads an operation, in three rounds | polls |
|---|---|---|
| without vouching | 4.26, 4.60, 4.34 | 0.54 to 0.56 |
| up to 32 directories with a lookup | 1.80, 1.91, 1.83 | 0.53 |
| up to 64 | 1.71, 1.85, 1.79 | 0.48 to 0.56 |
| **up to 128** | **1.75, 1.65, 1.52** | 0.46 to 0.55 |
| 64, and a lookup that was vouched for does not count towards a place | 2.03, 2.18, 1.96 | 0.63 to 0.72 |
| 64, and requests do not renew the times on the way to where the mount works | 2.14, 1.92, 1.75 | 0.48 to 0.56 |
| 64, and a check of permissions brings no directories | 1.68, 1.83, 1.67 | 0.48 to 0.50 |

Renewing those times saves the 0.11 reads that it aims at. Among 4.4 reads that [had not shown](a-failover-keeps-leases.md), but here each such read also brings directories. The last row is no different, so the simpler rule stays.
Of the 1.65, 1.04 are of the last element, 0.25 of a first look into another's project, 0.14 of inputs that the mount has not met yet, 0.06 of young or announced directories, and 0.05 of old times.

## Against the design without it

88afc4db and f9fd952f in turn, three times, on 32 cores. *Thin* is the command above with `--warmup 15s --duration 20s`, *dying* adds `--failing-mounts 15`, and *busy* is `--via mount --frontends 32 --rate 2400 --workers 1200` with no added delay.
The three ran side by side. No answer was wrong. Times are in ms, and each cell is without → with.

| | reads an operation | read p50 | read p99 | write p50 | write p99 | a mount's µs an operation | p99 of a run's move |
|---|---|---|---|---|---|---|---|
| thin | 3.46 to 3.61 → 1.64 to 1.71 | 28 to 29 → 23 to 25 | 204 to 213 → 52 to 58 | 109 to 112 → 99 to 104 | 287 to 295 → 167 to 173 | 1,373 to 1,515 → 1,262 to 1,411 | **119 to 149 → 266 to 313** |
| dying | 3.84 to 4.22 → 1.74 to 1.86 | 28 to 29 → 23 to 25 | 209 to 219 → 67 to 102 | 110 to 111 → 100 to 107 | 365 to 420 → 187 to 244 | 1,391 to 1,516 → 1,311 to 1,440 | 2,222 to 3,555 → 2,495 to 4,111 |
| busy | 2.69 to 2.75 → 1.46 to 1.47 | 7.1 to 7.5 → 5.4 to 7.3 | 33 to 40 → 15 to 20 | 65 to 67 → 61 to 67 | 115 to 125 → 112 to 118 | 2,132 to 2,176 → 1,837 to 2,079 | **84 to 118 → 228 to 251** |

So it is better for all but the moves of directories. The median lookup stays over 20 ms, since one read takes about that long here. A dead mount still holds up the move of a run that it was working in, because places remain.

Among 4,000 real mounts, with 32 directories to a lookup, moves had a p99 of 5.4 s. That is a failover of 0.6 s, the 4.1 s for a dead mount, and then a second announcement with a term that had grown to 0.8 s.
The second is now made while the recall waits. That was tested in simulated time, and not among 4,000 mounts.

## Chores

One mount with `--allow-other`, and `--crowd=1` against the default, side by side. The tree has 150 files, 10 to a directory, so a wait weighs more than in `tar`s of usual size. Seconds, in three rounds.

| | `hostile`, without | with | `calm`, without | with |
|---|---|---|---|---|
| `tar -x` | 9.61, 9.45, 10.22 | 10.16, 9.59, 10.74 | 5.32, 5.38, 5.72 | 5.81, 5.53, 5.74 |
| `chmod -R`, just after | 4.54, 4.49, 4.53 | 4.34, 4.23, 4.41 | 1.74, 1.27, 2.18 | 1.64, 1.27, 2.12 |
| `rm -r`, just after | 4.42, 4.12, 4.40 | 4.36, 4.17, 4.51 | 1.44, 1.16, 1.87 | 1.45, 1.14, 1.86 |
| `git checkout`, just after another | 4.61, 5.03, 4.73 | 4.67, 5.22, 4.84 | 2.70, 2.56, 2.80 | 2.53, 2.52, 2.71 |
| `chmod -R` of an old tree | 4.05, 3.95, 4.36 | 4.19, 4.22, 4.66 | 1.84, 1.45, 2.07 | 1.86, 1.58, 2.08 |
| `rm -r` of one | 4.40, 4.47, 4.50 | 4.41, 4.50, 4.35 | 1.38, 1.19, 1.52 | 1.54, 1.33, 1.54 |
| `git checkout` in one | 5.32, 5.92, 5.08 | 5.39, 5.65, 5.68 | 2.62, 2.74, 3.08 | 2.85, 2.87, 2.88 |
| `mkdir`, `mv` and `rmdir`, ten times | 0.91, 0.79, 0.91 | 0.83, 0.86, 0.85 | 0.30, 0.34, 0.33 | 0.32, 0.35, 0.33 |
| **`mv` of one old directory** | 0.05, 0.02, 0.02 | **0.19, 0.16, 0.16** | 0.01, 0.02, 0.01 | **0.14, 0.15, 0.14** |
| `mv` of five | 0.16, 0.14, 0.11 | 0.46, 0.45, 0.41 | 0.08, 0.08, 0.07 | 0.29, 0.31, 0.30 |

## Wrong guesses

- **That youth alone would spare `tar`.** It sets a directory's mode when it leaves it, which is seconds after it made it. Areas do that work. Youth only spares temporary directories.
- **That a directory is young if it was lately attached.** A busy run is moved every few seconds, and would never have been vouched for. Its birth counts instead, with those of all above it.
- **That fewer places would mean fewer polls.** There were more, and more reads: a mount then got the way to its own task as places one directory at a time.
- **That an announcement could end with its epoch.** Epochs that are shorter than a commit and a term would starve a move. Now the next epoch keeps it, and a server keeps the time that it has waited.
- **That the term could follow the polls that report a time.** One slow mount among idle ones would have made every move wait 1.6 s. It follows nine in ten of all mounts.
- **That finding an area was cheap.** It looked up each ancestor from the root, for each step and at each try, so a `chown -R` of a chain 400 deep held the commit loop for 7.7 s. An independent tester found that. It is now one descent, for a step that has no announcement yet.
- **That the simulation's stuck moves were this design's.** With two rival committers, 16 of 372 crowded schedules never ended, and 4 of those 16 did not with vouching off either. The one that we traced waited for recalls: no epoch lasted the 4 s that end a departed holder's lease. Crowded schedules now have no rival.

## What rests on a clock

A mount whose clock stands still may answer from a vouch for the rest of its term. Before a write it makes a request, which says what has expired, and it walks again if that still seems good.
That misses a term which ends during this very request, as the check of a lease always has. The window is the same few milliseconds, but of a term of 100 ms and not of 4 s, and only a freeze of under 4 s gets that far.
