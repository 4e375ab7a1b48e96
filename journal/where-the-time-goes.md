# Where the time goes through 4,000 mounts

## The question

One machine cannot run 4,000 real mounts, and ghosts that share 32 cores with their servers cannot say whether a request computes or waits.
On separate machines, with `--allow-other` and failing mounts: how far is an operation from the least time that the hardware allows, what does it wait for, and why are the slowest ones slow?
The same is asked again after this release's last changes, with the old and the new build in turn on the same machines. Only then is the rate raised until it fails, and the committer's power cut.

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
