# A whole cluster in simulated time

`coppice torture` runs in real time, so an hour of it meets about a thousand faults. The rare
orders of events need far more. `internal/lab/sim` runs the real register, servers, collector, fsck and
SDK in one `testing/synctest` bubble, where waiting is free, under the load and checker that torture uses.

    go test ./internal/lab/sim                                                    # 300 seeds
    go test ./internal/lab/sim -run TestSchedules -v -schedules 3000              # CI
    go test ./internal/lab/sim -run TestSchedules -v -schedules 100000 -timeout 0
    go test ./internal/lab/sim -run TestSeed -v -seed 7                           # one, with its log
    go test ./internal/lab/sim -tags planted -run Planted -v

A seed draws the cluster and its settings (`settings.go`), and two to eight faults in three to six seconds
(`schedule.go`). One seed in 25 is five times as long, and one in 25 has a heavier load. Once the faults
stop, the load must finish, *every* machine must vote, write and read again (the *roll call*), and in half the schedules a
full collection must succeed. Then all lose power, the store stops showing what was deleted, and the
audit and fsck read what is left. A leaked goroutine, a panic, a key put with two contents, or a
"corrupt" in any server's log fails the schedule too.

## Choices

**The network carries messages, not bytes.** It is the register's test network. The SDK reaches it
through gRPC interceptors, so it has no hook for tests. The price: gRPC's transport, the bare framing,
TLS, tokens and the S3 client are not simulated. Torture covers the first two and the last.

**One process to a core.** Each runs 25 seeds, so a panic or a hang costs one schedule and names its seed.

**At first a seed did not repeat exactly.** [It does now](seeded-runtime.md). It fixed the settings, the faults, the load's choices, the random choices of
the network and the store, and `crypto/rand`. It did not fix Go's choice among `select` cases, the order
of maps, or the jitter of retries; only a patched runtime would. Ten seeds that had caught a planted bug
were run 20 times each on one core, and failed 2, 13, 15, 16, 16, 17, 19, 20, 20 and 20 times. So the replay
command tried 200 times. A failure keeps its log, its history, and the stacks of whatever was stuck.

**A pause holds one goroutine at a named point**, since a bubble cannot stop a process. Its register
node goes on ticking. Whole-process pauses are left to torture.

**The aim was 100 ms of CPU a schedule, and it was missed.** The first version took 113 ms (4b457a7);
the roll call, fsck and the long schedules raised that. The profile is flat: the largest single item is
growing the stacks of new goroutines, at 14%.

## What the schedules reach

At 320ed34, seeds 100,001 to 114,000 all passed, at 167 ms of CPU each on a machine that was busy
with other work. `-v` prints the whole table.

| | schedules | in all |
|---|---|---|
| operations answered | 14,000 | 4,345,404 |
| writes acknowledged | 14,000 | 1,415,390 |
| writes of unknown outcome | 13,171 | 66,037 |
| writes checked again by a later term | 7,198 | 70,871 |
| terms after the first ("failovers") | 13,727 | 49,226 |
| folds | 13,999 | 239,252 |
| collections that freed data | 11,437 | 34,838 |
| all three of those | 11,211 | |
| a compaction | 5,096 | |
| empty or old disks | 4,733 | 5,162 |

The rarest named point, a collector just after its forwarding, was held in 151. Trees are small,
623 audited entries at most, so deep B+trees and the checkpoints of a long trace are left to their packages' tests.

## Planted bugs

At 320ed34, from seed 1, until ten schedules had failed:

| bug | first seed that caught it | caught by |
|---|---|---|
| answer before the swing | 1 | 11 of 11 |
| refuse early | 1 | 11 of 11 |
| drop the delete guard | 1 | 11 of 14 |
| skip the cycle check | 1 | 11 of 17 |
| ignore pins | 2 | 11 of 24 |
| take a 404 for empty | 5 | 11 of 56 |
| apply a retry twice | 3 | 11 of 58 |
| skip the re-check | 16 | 11 of 125 |
| read when deposed | 28 | 10 of 183 |
| vote from an old disk | 46 | 11 of 711 |

## What it found, and our wrong guesses

The bugs are in [bugs.md](bugs.md). None lost or forked data. One was a wrong refusal, one was the
checker's, and the rest were ways to get stuck, nearly all where collection meets something slow.

- We expected the load to show a stuck server. It does not: its clients go elsewhere. The first 2,500
  schedules found no bug; with the roll call the next 2,000 found one.
- Three failures were the simulation's own. Its network turned a handler's "context canceled" into an
  unknown error, which gRPC does not. It removed two of three members and then wiped the third. And it
  demanded a store with no garbage while two committers kept making more; it now demands that each
  leaked object goes.

## 100,000 schedules

`go test ./internal/lab/sim -run TestSchedules -schedules 100000 -seed 200001`, split among 16 machines, passes at e9dce62. It took five rounds on
those seeds, with fixes between them: the first four had 4, 1, 1 and 2 failures, and the second was cut short. [bugs.md](bugs.md) has each.

## Harsh schedules

    go test ./internal/lab/sim -run TestHarshSchedules -v -timeout 0 -seed 100001 -schedules 10000

A harsh schedule (`harsh.go`) is the ordinary one of its seed, and more. The ordinary ones draw what they always did.

- About half of the limits in each package's `shrinkable.go` are made tiny, as are the fanouts, the tail, the reply cache and the queue.
- The bucket fills, the link to the store is thin or throttled, and packs are lost and put back.
- Three more clients, most with short deadlines and now and then cut off, edit files through Writers, append to one file, or take turns under a lock.
- Some faults stay: a client with short deadlines must leave a cut-off server, servers must start and make a checkpoint without an old
  directory's packs, and a full bucket must be emptied. Each step has three minutes more than in an ordinary schedule.

Within 200 schedules it caught each of these, put in by hand: a lock granted twice, a doubt that is not resolved, a forgotten save that is sent again, a truncation
that is not saved, a client that never leaves its server, and a reserve that is not released. It missed a fence whose generation is ignored.

About 21,000 schedules showed no wrong answer and no lost data. Those that did not end in time had settings that cannot work, which are no longer drawn:

- Two rival committers with two writes to a commit. They made about two commits a second, fewer than the clients' renewals and repeats need.
- A collection that must end, with a cache smaller than the catalog. Its commits waited for hidden packs for longer than its lease of 3 s. Or its sweep made a GET
  for each pack, while its own renewals made tiny packs three times as fast.
- A reserve of 1 MiB in a bucket that stays full. The checkpoints of two slow collections used it up, and then [only more room helps](../docs/operate/troubleshooting.md#a-full-bucket).
  Once, 3 MiB were freed and writes did not resume, probably because the last collection's own garbage was as large.

Seed 107,441 has since missed the time for its last collection in one run of five. With packs of 1,000 bytes and 8 rows to a commit, its collections took
20, 32, 50 and then over 156 s, and the last was reading the catalog for its sweep. It condemns 16 packs in 0.4 s, and the checkpoints of
those commits make several times as many, so each collection leaves more than it found, until the catalog outgrows the cache. The real limits condemn 8,192 at a time, and a checkpoint makes a few.

Seed 40 of the replicated schedules missed the 10 s for its last collection in about one run of 50, until [a scan kept what it had waited for](chance-failures.md).

The first two settings are faults of the test: `--rival` is only for fault tests, and a renewal every 20 s makes two packs, which a sweep judges in far less time even with no cache.
The small reserve was too, but a large tree can use up the real one in the same way: by [progress records](bugs/progress-records-fill-the-reserve.md) and by
[days of renewals](bugs/a-long-collection-fills-the-reserve.md), both of which are mended.

Seed 82 did not recover in one run of about 900. Its servers held 1 KiB of new packs, where real ones hold 1 GiB whatever their cache, and its store hid each for longer than history
lasted, so its followers caught up only by luck. Such harsh schedules now have the real figure. It also showed [a bug of the SDK](bugs/an-impatient-waiter-stays-with-a-server-that-is-behind.md).

At 492d0f0, 10,000 harsh schedules from seed 7,600,001 all passed, at the first try.

Harsh seed 99 failed about once in some hundred runs. It has two rival committers, and a worker whose last release of its lock had failed went away.
Each epoch counts a holder's silence from nothing, and the rivals began one every second, so that lease never ended, and the other workers waited for good.
Real failovers do the same for as long as they come under 12 s apart: a tester's lock waited 84 s so. That costs only time, and ends with the failovers.
To carry the count over, a committer would have to commit each silence and each end of one, and a live holder that is slow to find two committers in a row would lose its locks. So it stays.
The rivals never stop, so with them a worker now repeats its last release. An independent reading found that this drops no check of safety.
