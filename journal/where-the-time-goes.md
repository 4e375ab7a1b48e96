# Where the time goes through 4,000 mounts

## The question

One machine cannot run 4,000 real mounts, and ghosts that share 32 cores with their servers cannot say whether a request computes or waits. 12,000 operations a second through 20 mounts fill such a machine.
On separate virtual machines, with `--allow-other` and failing mounts: how far is an operation from the least time that the hardware allows, what does it wait for, and why are the slowest ones slow?
This time we also asked whether [leases that outlast a failover](a-failover-keeps-leases.md), [a shorter commit](where-a-commit-waits.md) and [announcements](announcements-built.md) bring both p99s within 250 ms, for ten minutes with a power cut.

**They do not.** Ten minutes were run twice. Over all operations, the p99s of writes and reads were **2,105 and 1,469 ms in the first run, and 540 and 297 in the second.** The floor was 500 and 300, so both missed it.
2802e2b1's release had 2,408 and 2,228 on its median machine, where these runs had 1,294 and 819, and 492 and 254. None of the 24 million answers was wrong, no call failed, and every audit passed.

## Method

18 servers (3 members and 15 followers) and 25 load machines of 8 virtual cores each, and 3 machines of 4 for the `hostile` store, with TLS. The least round trip was 1 to 2 ms, and the usual one under load 3, through tunnels that use the machines' own cores.
The hosts have other tenants, and their processors differ by up to a factor of two. Each load machine started 160 mounts of its own:

    coppice bench lab --via mount --frontends 160 --allow-other --failing-mounts 1 --share I/25 --seed S --rate R/25 --workers R/50 \
        --warmup 30s --duration 10m --start-at T --restart-command WAIT --series --json

All shares but the first four had `--large-run 10000`. Servers had `--history 30s --trash 30s --bucket-reserve 0`, and otherwise their defaults. The first run on new machines is only a warm-up.
A power cut kills the committer without closing its connections, and drops what it had not synced. Its machine then refuses connections, and the server is started 8 s later.
After the load every server was stopped, killed, stripped of `packs/` and started again, at a time for which `WAIT` waited. Then came the audit.

Each second every machine noted `/proc/stat`, its disk's busy time and its server's metrics. The benchmark was patched to also write its histograms, by second, so that those of all machines can be merged.
For 2802e2b1 it also had [the fix of its forks](bugs/replacing-a-mount-stopped-the-benchmarks-opens.md).

**The limit** counts what no design of ours could save. A read is one round trip to a server and one for the root, so 4 ms, and a lookup needs one read.
A commit takes 19 ms at the median for a lone write, plus two round trips. A new file needs one read and two commits, so 50 ms.

## The main job: 20,000 a second for ten minutes

Both runs were on the same machines, with new seeds. The second was of 47062f63. The first was of that work as it stood 14 minutes earlier, and we made the second because its failover had been unlike all the others.

**These machines were chosen.** We timed a fixed piece of work on 55, left out the slowest 9, and made the fastest three the members. That helped little, since a host's other tenants come and go.
The warm-up, of 40 s without a cut, had p99s of 362 and 220 ms.

| over all operations | limit | floor | first run | second run |
|---|---|---|---|---|
| answered a second | | | 19,982 | 19,979 |
| median write, ms | 50 | 125 | 116 | 118 |
| median lookup, ms | 4 | 20 | 22 | 21 |
| write p99, ms | | 500 | **2,105** | **540** |
| read p99, ms | | 300 | **1,469** | **297** |
| those two without the 33 s around each change of committer | | | 479; 328 | 434; 263 |
| writes, and reads, over 250 ms | | | 4.6%; 2.4% | 6.1%; 1.3% |
| the longest gap in writes, s | | | 4.2 | 0.62 |
| seconds from the cut until the median lookup was under 50 ms | | 2 | 8 | 4 |
| reads; polls an operation | 1 | 2.2 | 1.8; 0.63 | 1.8; 0.61 |
| mounts killed; frozen | | | 205; 200 | 206; 200 |
| the power was cut after, s | | | 317 | 258 |
| collections | | | 29 | 27 |
| the bucket by thirds, MiB | | | 1,688, 2,172, 2,349 | 1,676, 2,328, 2,430 |
| garbage's growth from the second third to the last | | | 5% | −1% |

The rest is mostly of the second run.

| | limit | half of the load machines | 90% | the last |
|---|---|---|---|---|
| loading the inputs, s | | 14.4 | 14.8 | 18.5 |
| median lookup, ms | 4 | 20 | 24 | 25 |
| slowest 1% of lookups | | 254 | 313 | 2,605 |
| median write, ms | 50 | 115 | 123 | 125 |
| slowest 1% of writes | | 492 | 565 | 2,802 |
| the restart and the audit, s, with up to 26 of waiting for it | | 58 | 62 | 62 |
| p99 of an analyst's move, s | | 2.4 | 3.3 | 3.6 |
| of a move through a mount | | 2.6 | 3.0 | 3.5 |
| of a delete | | 0.66 | 0.72 | 0.77 |
| of a clone | | 0.58 | 0.78 | 0.84 |

Names had a p99 of 4.2 s. No analyst's call took over 4.9 s; in the first run one took 8.4. **Moves were slower** than the 1.7 s of 2802e2b1's release; the first run had 1.8.

| % of processor time; the median machine, and the worst | computing | sending | waiting for a disk | taken by the host | idle |
|---|---|---|---|---|---|
| load machines | 34; 39 | 5; 6 | 0 | 4; 19 | 56 |
| followers | 29; 35 | 9; 10 | 0 | 6; 52 | 55 |
| the member that committed for nine minutes | 45 | 10 | 0 | 3 | 41 |
| the store | 7; 9 | 5; 7 | 2 | 1 | 85 |

Sending is the tunnel's process and the interrupts. The committer's disk was 6% busy.

**A write takes 2.4 times the limit, and a lookup five times. The machines still mostly wait.** In its server the median write waited just under 50 ms, for [its commit](where-a-commit-waits.md), and a new file waits for two: 123 ms in all, against 79 for a rename.
A read waited there for the root: 39% were done within 5 ms, 75% within 10, and 2% took over 50. The commit loop was 53% busy, at 26,600 writes in 63 commits a second, with 290 PUTs.

| profiles of 8 s, from the first run's warm-up | cores | where |
|---|---|---|
| the committer | 2.9 | applying writes 28%, receiving them from followers 16%, system calls 8%; allocation is 13% of all |
| a follower | 1.8 | reads 17%, replay 14%, system calls 10%, the scheduler 10%, Go's collector 7% |
| a load machine's 160 mounts and its load | 3.0 | half is in the kernel; FUSE requests 21%, receiving 15%, the scheduler 12%, the load itself 12%, the runtime's monitor 7% |

**Why the last were last.** We sorted the operations that took over 250 ms:

| | first run | second run |
|---|---|---|
| due in the 19 s around the cut | 151,000 | 59,000 |
| otherwise, within a second of one in which the host took a quarter of their own machine | 114,000, and 33,000 more on the worst machine that were not listed | 76,000 |
| others | 115,000 | 296,000 |

In the first run [the new committer waited for the store](bugs/a-failover-waits-for-an-unfed-checkpoint.md), and the slowest load machine lost 29% to its host.
In the second, the lead fell to a member whose host came to keep half of its time. It gave way after 52 s, and 50,000 of those "others" are from five of its last seconds.
Six followers' hosts took 14 to 52%, and a read there took 13 to 48 ms on average, against 6 to 10 elsewhere. The slowest load machine lost 13% over the run, as others did that were not slow, but 44% in the 25 s in which the seventh minute went bad.

## What stands in the way

- **Two commits for a new file.** They are 100 ms of its 123, which leaves too little of 250 for any mishap. Even with the fastest committer, and away from the cut, the best stretch had a write p99 of 233 ms.
- **Hosts that take a machine's time.** The write p99 was between 355 and 408 ms in six minutes of the second run, and 499 to 1,155 in the others. A starved server sends its clients away, and a starved committer gives up the lead, only once it has lost half.
  One that loses a third stays. On machines of their own the figures should be better, but that was not measured.
- **A failover can wait for the store,** as one of eight did, for 4.2 s. That alone makes over 1% of ten minutes late. The other seven stopped writes for 0.55 to 0.83 s. [A mend](bugs/a-failover-waits-for-an-unfed-checkpoint.md) came after these runs.
- **The committer's processor.** With one that was 1.6 times as slow the loop was 92% busy, and the median write took 224 ms. So 100,000 a second is out of reach, and nothing over 20,000 was offered this time.
- **A dead mount's lease** most likely makes the p99 of moves and names, since their slowest calls end after 4 to 5 s. That was not counted.

## The way there: short runs on one set of machines

Each offered 20,000 a second for 70 s, with one seed, failing mounts and a power cut. They are in the order in which they were made, **each once,** on machines taken as they came. No answer was wrong, no call failed, every audit passed, and none held.
Latencies are the median load machine's, in ms. "Slow seconds" are those from the cut on in which the median lookup took over 50 ms.

| build | write p50; p99 | read p50; p99 | reads an operation | slow seconds | |
|---|---|---|---|---|---|
| kept leases and the shorter commit: the warm-up | 215; 705 | 39; 408 | 4.9 | | 30 s, and no cut. The slowest member committed. |
| the same | 160; 1,606 | 35; 1,237 | 4.6 | 10 | The slowest member committed until the cut. |
| 2802e2b1 | 138; 1,147 | 39; 1,073 | 5.2 | 14 | The fastest did. |
| those two and announcements, with `serve --reserve` | 119; 1,262 | 24; 692 | 2.2 | 9 | The fastest did. |
| those two, and members that are ready to take over | 166; 680 | 29; 381 | 4.7 | 2 | The slowest did. |
| kept leases alone | 176; 5,439 | 50; 5,177 | 5.4 | 26 | The new committer stalled, and gave way to a third. |
| all of those, and feeds that catch up | 161; 537 | 28; 277 | 2.0 | 2 | The middling member did, and the hosts were at their busiest. |

The committer's machine matters more than most changes, so builds can be compared only in the seconds in which the fastest member committed, away from the cut. These are over all operations:

| | write p50 | write p99 | read p50 | read p99 |
|---|---|---|---|---|
| 2802e2b1 | 128 | 470 | 28 | 321 |
| kept leases, without one starved load machine | 133 | 530 | 27 | 377 |
| and the shorter commit, in single seconds | 103 to 123 | 315 to 425 | 22 to 26 | 173 to 279 |
| and announcements | 105 | 233 | 21 | 97 |

The first two rows and the last also have up to 9 s of another committer, at the end of the run.

**Keeping leases was not enough.** With it, reads peaked at 128,000 a second after the cut, where 2802e2b1's rose from 86,000 to 252,000. But two more stalls came from 3 to 16 s later, in the old build too, and we had blamed those on the leases.
[The new committer's heap grew](memory.md#a-member-is-ready-to-take-over) by up to 5 GiB, and [followers missed a checkpoint](bugs/followers-missed-a-checkpoint-between-two-feeders.md). Both are mended.

Before those, the scripts were tried on 9 small machines, at 800 a second. One more start failed for lack of a binary.

**A wrong guess.** We first took the shorter commit for a loss, since its two runs had twice the old build's share of busy time in the commit loop. The slowest member had led in both, and needed 1.6 times as long for every function.

**A starved load machine spoils a percentile over all operations.** In the last four runs one machine lost 23 to 51% of its time to its host, and fell behind by up to 50 s. It has 4% of the operations.

## What the fixes since 2802e2b1 cost

About 225 commits of fixes (0aa58cc9) came before this work. They ran in turn with 2802e2b1 on 32 cores, three times, with `--entries 200000`. No answer was wrong, and they cost nothing that shows.

| | 2802e2b1 | 0aa58cc9 |
|---|---|---|
| `--via mount --allow-other --kill-committer --rate 12000`, 24 s: answered a second | 9,817, 11,998, 11,997 | 11,999, 11,798, 11,268 |
| its write p99, ms | never sent, 1,466, 1,180 | 1,286, never sent, never sent |
| its mounts' CPU, µs an operation | 1,087, 1,070, 1,072 | 1,092, 1,069, 1,057 |
| its servers' | 408, 379, 377 | 390, 370, 379 |
| the SDK at 150,000, with 16,000 workers, 15 s: write p99, ms | never sent, 254, 115 | 113, 122, 115 |
| its servers' CPU, µs an operation | 107, 86, 83 | 79, 83, 82 |
| 100 files in 22 directories, median s in new; old directories: `tar -x` | 10.0; 10.7 | 9.9; 10.6 |
| `git checkout` | 9.4; 10.2 | 9.1; 10.5 |
| `chmod -R` | 4.5; 4.4 | 4.2; 4.5 |
| `rm -r` | 3.9; 4.0 | 3.7; 4.1 |

An old directory had been left for 15 s, and then listed through a second mount.

## The runs of 2802e2b1's release

Their method was the same, but machines were sampled every 5 s, and a percentile is always that of one machine.

### Before: 5a89e718, at 10,000 a second for 45 s

| | limit | half of the load machines | 90% | the last |
|---|---|---|---|---|
| loading the inputs, s | | 14.0 | 17.4 | 17.5 |
| median lookup, ms | 4 | 156 | 16,000 | 37,000 |
| median write, ms | 50 | 245 | 15,700 | never sent |
| slowest 1% of either | | never sent | never sent | never sent |
| the audit, s | | 34.8 | 35.4 | 35.5 |

9,140 a second were answered, and none wrongly. The warm-up run before it answered 8,600.

| % of processor time; the median machine, and the worst | computing | sending | waiting for a disk | taken by the host | idle |
|---|---|---|---|---|---|
| load machines | 37; 52 | 5; 6 | 0 | 11; 56 | 46 |
| followers | 24; 30 | 6; 6 | 0 | 10; 60 | 60 |
| the committer | 40 | 6 | 0 | 6 | 48 |
| the store | 5; 6 | 1 | 1 | 2; 3 | 91 |

**The machines mostly waited, and for each other.** An operation made 10.5 reads in turn, and each spent 13 ms in its server, waiting for the root. That is 137 of the median lookup's 156 ms.
It also made 3.3 polls, which are 30,000 a second for the committer. The commit loop was 28% busy.

**The last were last because of slow machines.** Two followers' hosts took 37% and 60% of their time, and a read there took 24 and 39 ms, against 10 to 12 elsewhere.
A mount stays with its server, so ten reads in turn took up most of the 500 ms between a worker's operations, and those workers fell behind for good. The stalls were too short for [the pings](unsteady-servers.md) to notice.
Five load machines also fell behind as a whole; two that we looked at had begun 30 s late, and the host of one took 45% of its time.

So we chose three things: fewer reads in turn, a read in one round trip, and sending clients away from a starved server.

### After: 7662b652, on other machines

These hosts were quieter, so 5a89e718 was run again on them, last, with the same seed as the row above it. **Each run was made once, and none held.** No answer was wrong, no call failed, and every audit passed. The servers were not restarted before the audits.
A latency is that of the median load machine, in ms.

| build | offered | for | answered | write p50; p99 | read p50; p99 | reads; polls an operation | a read in its server, ms | a mount's CPU an operation, ms | the commit loop is busy |
|---|---|---|---|---|---|---|---|---|---|
| new, the warm-up | 10,000 | 30 s | all | 120; 346 | 25; 202 | 4.6; 0.80 | 6.2 | 4.0 | 30% |
| new | 10,000 | 45 s | all | 119; **317** | 24; **163** | 4.5; 0.80 | 5.8 | 4.0 | 29% |
| 5a89e718 | 10,000 | 45 s | all | 268; 664 | 158; 528 | 10.0; 2.83 | 13.7 | 6.8 | 34% |
| new | 20,000 | 45 s | 19,928 | 139; 434 | 27; 251 | 4.3; 0.59 | 7.4 | 3.1 | 44% |
| new, with faults | 20,000 | 10 min | 19,981 | 155; 2,408 | 31; 2,228 | 4.6; 0.59 | 9.0 | 3.2 | 54% |
| new | 35,000 | 30 s | 33,981 | 541; 8,651 | 279; never sent | 4.4; 0.16 | 18.8 | 3.2 | 86% |

#### The main job: 20,000 a second for ten minutes

204 mounts were killed and 200 frozen, and after 265 s the committer's power was cut for 8 s. There were 11,988,486 operations and 26 collections. Garbage was not measured.

| | limit | half of the load machines | 90% | the last |
|---|---|---|---|---|
| loading the inputs, s | | 8.8 | 11.9 | 12.2 |
| median lookup, ms | 4 | 31 | 34 | 43 |
| slowest 1% of lookups | | 2,228 | 3,162 | 11,993 |
| median write, ms | 50 | 155 | 161 | 172 |
| slowest 1% of writes | | 2,408 | 3,392 | 12,190 |
| the longest gap in writes, ms | | 537 | 539 | 560 |
| the audit, s | | 27.8 | 30.8 | 33.0 |

| % of processor time; the median machine, and the worst | computing | sending | waiting for a disk | taken by the host | idle |
|---|---|---|---|---|---|
| load machines | 44; 51 | 6; 6 | 0 | 2; 11 | 47 |
| followers | 33; 38 | 7; 7 | 0 | 3; 12 | 57 |
| the two members that committed | 38; 41 | 6 | 0 | 2; 3 | 53 |
| the store | 9 | 3 | 1 | 4 | 83 |

So a write takes three times the limit, and a lookup eight times. The machines still mostly wait.

**The slowest 1% are a fault's.** In the median second the write p99 was 438 ms. It was over a second in 36 seconds of the 600, and 27 of those followed the power cut.
Writes came back after 0.54 s, but a new committer recalls every lease, so all mounts walked their paths cold at once. That cause is inferred from the design, and was not counted. It turned out to be one of three.
The two slowest load machines lost 7% and 11% to their hosts, against 2% for the median one. We did not find out whether that is why they were last.

Analysts' moves had a p99 of 1.7 s, and 1.8 s through mounts; the slowest took 7.2 s. Names had a p99 of 4.3 s, and the slowest name or clone took 15 s.

#### A starved server

A server now also calls itself [unsteady](unsteady-servers.md) if its host has kept half of the processor time that it wanted, over 5 s, and the share is at least 25 points lower for two witnesses.

| option | verdict |
|---|---|
| Count shorter stalls of pings | Not built. Servers that share one busy machine would accuse themselves by turns. |
| Send a late read to a second server too | Not built. Each mount would need a second session, and overload would double its own load. |
| **Compare the stolen time in `/proc/stat`** | Chosen. Servers on one machine read the same counters, so it never fires there. It misses a CPU quota. |

It gave 31 verdicts in these runs. In the warm-up, a follower that lost 33% took 16 ms for a read and served 537 a second, where the others took 6 ms and served 3,500. It was not run by itself, so its gain is not known.
Clients come back after 20 s, and suffer for 5 s again if the host is still busy.

#### What stood in the way then

- **Reads in turn.** A write's median of 139 ms is two commits of about 50 ms and four reads of about 10. Even at 10,000, with every machine half idle, the write p99 is 317. A first walk into a busy run asks for each directory, and
  [only a promise to all mounts](fewer-lookups.md#what-is-left) can remove that. [Announcing moves](announcements-tried.md) brought the p99 to 272 at 20,000, so it would not be enough by itself.
- **A new committer recalls everything.** One failover in ten minutes spoils over 4% of the seconds, so no p99 can hold until leases outlast it.
- **The commit loop** was 86% busy at 44,000 writes a second, on these processors. In a profile at 26,000 the committer took 115 µs a write, feeding of followers and polls included.
  That is four times [what it takes when fed alone](real-committer.md), so those 130,000 a second do not carry over to a cluster.
- **The load machines** were full at 35,000, so that run does not show the servers' ceiling. 100,000 was not offered.
