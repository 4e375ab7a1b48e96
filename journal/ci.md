# What CI runs side by side

**The problem.** Under the race detector, a package that uses `testing/synctest` must run on one thread (`.ci/run` says why). Four such packages also had tests
on real sockets and the real clock: `client`, `register`, `objstore` and `fakestore`. Whole clusters then shared one thread, ten times slowed, against real timeouts.

**What was chosen.** Those tests moved to packages of their own (a9ec51a), and `internal/layers_test.go` fails if a package imports both `synctest` and one of
our test packages that start real servers. Choosing tests by name in `.ci/run` was the other option (only argued): the list would have gone stale with the next test.

`.ci/run` kept every check, in this order, until it was given [lanes](#lanes):

- Downloads, lint and all compiling come first, side by side. A lint error shows before any test, the compiler no longer competes with running tests,
  and a download is tried three times. No test is ever repeated.
- The race detector's one-thread packages, the models and the simulated schedules run side by side, since none of them goes by the real clock.
- Everything on the real clock runs alone, as before. Running the mount, S3 and console suites at once would save more, but each waits on real timeouts.

The saving has not been measured, since no idle machine was at hand. The script was tried with stand-ins for its commands, failing six of them in turn.

## Lanes

That order took 28 minutes, most of it with the machine idle. The suites on the real clock now run in four lanes, each on cores of its own, so that none starves another's servers.
What cannot notice a busy machine runs at idle priority on all cores. A fresh clone takes about 9 minutes on 32 cores, with Debian's packages and Go's modules already there.

The first four whole runs had three failures by chance, and each cause was in a test:

| What was wrong | What replaced it | Why that is as strict |
|---|---|---|
| Torture's raw `rename` got `EINTR` in an outage, probably from a killed server's `SIGCHLD`. P52 allows that. | It repeats the call, as package `os` does. | The outcome is judged as before. The outside check's `signals` tests when `EINTR` may come. |
| A server repaired a lost copy before `fsck --repair-from` could, which then had nothing to report. | The server's store refuses writes meanwhile. | Both repairs are still demanded. |
| In `TestCollectionsThatTakeTurnsWithAHugeDeleteEndIt` a failed PUT landed after its chunk's delete. A later sweep removed it. | Failed writes land within a second. With 50 times the errors, 13 runs of 329 failed before, and none of 353 after. | Each turn must still delete its young chunk. |

## The race detector on a shared host

**The problem.** On a virtual machine whose host was busy, 13 tests of four packages failed in the real-time race stage, after their processes had stood still for up to 35 s.
Packages that only compute took 2.5 times as long as usual there, and these took 5 to 8 times.

**The cause.** The detector clears its record of any allocation over 64 KiB by mapping new pages. Each such change, and each first write afterwards, interrupts every core that
the process is on and waits for it, also for one that the host is not running. That the waits were the stalls is inferred; the interrupts were counted, for `client/clustertest` on a quiet machine of 32 cores:

| | interrupts | system time | user time | wall time |
|---|---|---|---|---|
| as it was | 39 million | 221 s | 168 s | 63 s |
| `clear_shadow_mmap_threshold` of 1 GiB | 3.1 million | 36 s | 133 s | 49 s |
| and `GOMAXPROCS=8` | 1.1 million | 23 s | 110 s | 59 s |

**What was chosen.** The last row, with one package for every eight cores. No test's limit, timing, workload or seed changed, and the detector checks the same accesses.

Somebody who had not made that change judged that the detector checks no less and that every test is as strict as before, but found two faults, both mended:
the test of a held write could now hang, as it sent that write on a stream which the client had opened and dropped, and a repeated `Init` could still disown its register.

## Tests on a machine that stalls

The suites of the client, `access`, the server and the S3 endpoint were run under the detector on two cores, and stopped for 1 to 4 s every second or two.
That, a run on one core and CI's failures led to three bugs: [a denial reported as unknown](bugs/a-repeated-write-was-unknown-and-not-denied.md),
[`status`](bugs/status-took-its-own-stall-for-an-outage.md), and [a new token's first call](bugs/a-new-tokens-large-first-call-is-reset.md). The rest was staging:

| What was wrong | What replaced it | Why that is as strict |
|---|---|---|
| The `saboteur` spoiled the next two outcomes, which a lease's renewal or a second stream could use up. | It picks one write, and knows it again. | The same write meets the same fate, now every time. |
| Only the first grant of a lock was held back, and a wait can be repeated on another stream. | All are held back. | The race is staged every time. |
| Raw calls in the tests of `access` took "try again" for the answer. | They repeat, or first wait until the server has their token. | Any other answer is judged as before, and "try again" for ever still fails. |
| Two deadlines also covered their test's preparation, and a Timeout of 2 s its dialling. | The deadlines start with the wait that they are for, and the dialling is repeated. | That wait has the time that it had on a quiet machine. |
| The store hid chunks for 1,000 hours, and their copies lasted 30 s. | The copies last as long. | No assertion was about their age, which `handover` tests by itself. |
| `torture attach` got nothing done in its 3 s, so there was nothing to audit. | Such a run is followed by a longer one. | A violation in either fails, and so does having audited nothing. |

A reviewer who wrote none of these found each as strict as before, but that `torture attach` need no longer get work done within 3 s, which was an assertion about the machine.

**Left as it is.** The mount's tests that give a client 2 or 5 s for each answer fail if a longer stall meets a step that should succeed.

## Servers that size themselves, under the race detector

A server sets its heap's address space aside as untouched slices, up to 12 GiB. The race detector clears shadow memory for
each of them, so a dozen servers of the tests took 82 GiB before they were ready, and the kernel killed some. No package's own
tests showed it, since only `cmd/coppice` starts real servers. Builds with the detector now set nothing aside.

Two more failures showed only in a whole run. A line that had been added to the README's tour named a file that the tour had
deleted. And a test of the S3 endpoint counted write leases to learn that its requests had begun, which spare leases made wrong
now and then. A whole run beside other heavy work, at a load of over 1,000, told nothing and was stopped.

## An idle sweep that waited for a deleted node

One schedule in about 20,000 ended with a collection that did not finish, and 400 replays of its seed, 1704, passed. Its stack
showed a routine collection in its idle sweep, which holds no lease, waiting for a node of the counts. Most likely another server's
collection had replaced the table and deleted the node: see [the bug's file](bugs/readers-without-a-lease-waited-for-deleted-counts.md).
A test now brings that wait about at will, though the schedule itself has never failed again.
