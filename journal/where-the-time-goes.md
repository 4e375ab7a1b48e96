# Where the time goes through 4,000 mounts

## The question

One machine cannot run 4,000 real mounts, and ghosts that share 32 cores with their servers cannot say whether a request computes or waits.
On separate machines, with `--allow-other` and failing mounts: how far is an operation from the least time that the hardware allows, what does it wait for, and why are the slowest ones slow?
The same is asked again after this release's last changes, with the old and the new build in turn on the same machines. Only then is the rate raised until it fails, and the committer's power cut.

The third time, the question is whether leases that outlast a failover, and a shorter commit, bring both p99s within 250 ms for ten minutes with those faults, and if not, which operations are late and what they wait for.
A machine of 32 cores cannot say, since 12,000 a second through 16 mounts fill it.

## Method

18 servers (3 members and 15 followers) and 25 load machines of 8 virtual cores each, and 3 machines of 4 for the `hostile` store, with TLS. The least round trip was 2 ms, through tunnels that use the machines' own cores.
The hosts have other tenants, and their processors differ by up to a factor of two. Each load machine started 160 mounts of its own:

    coppice bench lab --via mount --frontends 160 --allow-other --share I/25 --seed S --rate R/25 --workers R/50 --warmup 30s --start-at T

All shares but the first four had `--large-run 10000`. Every 5 s each machine noted `/proc/stat`, its disk's busy time and its server's metrics. The first run on new machines is only a warm-up.

**The limit** counts what no design of ours could save. A read is one round trip to a server and one for the root, so 4 ms, and a lookup needs one read.
A commit takes 19 ms at the median for a lone write, plus two round trips. A new file needs one read and two commits, so 50 ms.

## Before: 5a89e718, at 10,000 a second for 45 s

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

## After: 7662b652, on other machines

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

### The main job: 20,000 a second for ten minutes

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
Writes came back after 0.54 s, but a new committer recalls every lease, so all mounts walked their paths cold at once. That cause is inferred from the design, and was not counted.
The two slowest load machines lost 7% and 11% to their hosts, against 2% for the median one. We did not find out whether that is why they were last.

Analysts' moves had a p99 of 1.7 s, and 1.8 s through mounts; the slowest took 7.2 s. Names had a p99 of 4.3 s, and the slowest name or clone took 15 s.

### A starved server

A server now also calls itself [unsteady](unsteady-servers.md) if its host has kept half of the processor time that it wanted, over 5 s, and the share is at least 25 points lower for two witnesses.

| option | verdict |
|---|---|
| Count shorter stalls of pings | Not built. Servers that share one busy machine would accuse themselves by turns. |
| Send a late read to a second server too | Not built. Each mount would need a second session, and overload would double its own load. |
| **Compare the stolen time in `/proc/stat`** | Chosen. Servers on one machine read the same counters, so it never fires there. It misses a CPU quota. |

It gave 31 verdicts in these runs. In the warm-up, a follower that lost 33% took 16 ms for a read and served 537 a second, where the others took 6 ms and served 3,500. It was not run by itself, so its gain is not known.
Clients come back after 20 s, and suffer for 5 s again if the host is still busy.

## What stands in the way

- **Reads in turn.** A write's median of 139 ms is two commits of about 50 ms and four reads of about 10. Even at 10,000, with every machine half idle, the write p99 is 317. A first walk into a busy run asks for each directory, and
  [only a promise to all mounts](fewer-lookups.md#what-is-left) can remove that. [Announcing moves](announcements-tried.md) brought the p99 to 272 at 20,000, so it would not be enough by itself.
- **A new committer recalls everything.** One failover in ten minutes spoils over 4% of the seconds, so no p99 can hold until leases outlast it.
- **The commit loop** was 86% busy at 44,000 writes a second, on these processors. In a profile at 26,000 the committer took 115 µs a write, feeding of followers and polls included.
  That is four times [what it takes when fed alone](real-committer.md), so those 130,000 a second do not carry over to a cluster.
- **The load machines** were full at 35,000, so that run does not show the servers' ceiling. 100,000 was not offered.
