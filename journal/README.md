# The journal

One file for each decision: the problem, the options with their numbers and commits, and what went wrong on the way.
A figure here is as it was measured that day, often on a busy machine. The latest ones are in [the README](../README.md#figures).

[docs/design/architecture.md](../docs/design/architecture.md) explains the design. Older entries use words and paths that have since changed:
see [Old and new names](#old-and-new-names). The entries also use these words:

| word | meaning |
|---|---|
| `hostile`, `calm` | The fake store's two modes. `hostile` takes 30 ms a PUT, hides each new object for up to 10 s, and now and then stalls or fails. `calm` does none of that. |
| `lab`, `lookups`, `bigdir`, `cold`, `moves`, `age`, `handover` | The workloads of `coppice bench`, whose `--help` describes them. |
| worker, analyst | Their two kinds of client. Workers create and look up files; analysts move, list and delete whole runs. |
| offered, holds | The load is sent at a fixed rate, whether or not answers keep up. A run *holds* if 99% of writes and of reads are answered within 250 ms. |
| hedge | To send a slow request again without cancelling it, and take the first answer. |
| brownout | A spell in which the store is ten times slower. |
| schedule | One run of the simulation, with the faults that its seed draws. |
| planted bug | A deliberate bug, built in only for tests, which a checker must catch. |

A hash such as 88b0b95 names a commit of this repository, unless it is said to be another project's.

**The tree and its commits**

- [what-an-audit-says-of-erasure.md](what-an-audit-says-of-erasure.md): an audit names all that is kept from before the last discard, and fails; names do not count
- [what-a-restore-leaves-out.md](what-a-restore-leaves-out.md): how a restore learns of expired and discarded items, and tells every route
- [shared-pins.md](shared-pins.md): all readers of a version in a client share one pin
- [one-rule-for-a-memo.md](one-rule-for-a-memo.md): a memo counts unless its member has been admitted elsewhere since; why a power cut still needs an operator
- [ids.md](ids.md), [refs.md](refs.md): ids that are derived, how a request finds an entry by one, and what that costs
- [format-6-against-5.md](format-6-against-5.md): what ids, two copies and the new mount did to the main job's figures
- [three-of-three.md](three-of-three.md): every run behind the figures in the README, the bad ones too
- [figures-of-this-release.md](figures-of-this-release.md): the same for b2cf8374
- [format-gate.md](format-gate.md): how a format is raised, and stored trees in the tests
- [format-7.md](format-7.md): what had taken "older" to mean "before 6"
- [format-8.md](format-8.md): the fields of this format, and what needs none
- [erasure.md](erasure.md): how discarded bytes leave the bucket
- [prior-art.md](prior-art.md): what was taken from ZFS, WAFL, Dolt, lakeFS, Icechunk and Hyder
- [baseline.md](baseline.md): the first version that did the whole job, and its figures
- [when-to-fold.md](when-to-fold.md): a checkpoint in every commit, or every few seconds
- [cold-starts.md](cold-starts.md): a mount's waits for the store pay for fetching whole files and directories ahead
- [cold-trees.md](cold-trees.md): packs on each server's disk, and insert buffers in small directories
- [exact-versions.md](exact-versions.md): why a write waits for the next commit rather than disturb another
- [costs.md](costs.md): what each operation costs, in blocks and bytes
- [register.md](register.md): Raft that never resumes from a disk
- [one-round-trip.md](one-round-trip.md): reading the root in one round trip, with no clock
- [slow-leader.md](slow-leader.md): when a leader that is slow or far away gives up the lead
- [two-of-three.md](two-of-three.md): restarts while a member is dead or a link is cut
- [store-identity.md](store-identity.md): a server with the wrong store, or the wrong secret
- [agreed-time.md](agreed-time.md): dating commits when one clock is wrong
- [locks.md](locks.md): locks across mounts, fences, and marks of files that are being written
- [lingering-locks.md](lingering-locks.md): why a released lock stays with its mount, and how that stays exact
- [cheap-closes.md](cheap-closes.md): the requests of a small file; finishes in groups; creates outside the directory's lock; whom a stat asks
- [named-writers.md](named-writers.md): writers with names and saves with numbers, in place of marks
- [homes.md](homes.md): how the writers of a removed or replaced file go on sharing it
- [limits-of-files.md](limits-of-files.md): what Linux keeps a mount from doing for a file, and the mends that were weighed
- [rivals.md](rivals.md): how two jobs that write one file are told from two ranks
- [review-of-the-write-path.md](review-of-the-write-path.md): an independent review of the new mount, the write handle and marks
- [last-reading-of-the-front-ends.md](last-reading-of-the-front-ends.md): a second reading of the mount, tasks, `sync` and Python, with its false alarms
- [owners-and-times.md](owners-and-times.md): one set of rules for owners, groups, modes and times
- [arrivals.md](arrivals.md): how a delete on a mount or through S3 leaves what was moved in meanwhile
- [cost-of-the-fixes-to-saves.md](cost-of-the-fixes-to-saves.md): the main job, timed before and after those fixes
- [downtime.md](downtime.md): why no lease runs during an outage
- [extents.md](extents.md): large files as trees of extents, and collecting chunks that have no rows
- [trash.md](trash.md): a trash that expires in one step, and undoing `rm -rf`
- [restore-to-a-version.md](restore-to-a-version.md): which items of the trash come back, and in what directories
- [unsafe-defaults.md](unsafe-defaults.md): one rule for commands that could destroy, leak or mislead
- [token-lifetimes.md](token-lifetimes.md): tokens after the restore of a backup, and at their end
- [who-did-it.md](who-did-it.md): users beside tokens, the log of a path, and tokens that tokens make
- [real-stores.md](real-stores.md): the dialects of MinIO, SeaweedFS, AWS and GCS, and probing for them
- [named-trees.md](named-trees.md): named versions that let go of the log, and reporting late routine work
- [directory-names.md](directory-names.md): a name that keeps one directory, by trimming its version
- [expiry.md](expiry.md): scratch that expires, by versions and not by times
- [garbage.md](garbage.md), [fsck.md](fsck.md), [recover.md](recover.md): reclaiming, checking and rebuilding
- [counts.md](counts.md): collection by reference counts, and their audit
- [quiet-checkpoints.md](quiet-checkpoints.md): fewer checkpoints under a light load
- [retention.md](retention.md): how long history and trash are kept is stated by the tree, and not by each server
- [backups-by-change.md](backups-by-change.md): backups and prunes whose cost follows the change, and a follower
- [backup.md](backup.md): copying one version to another bucket under load, and starting from it
- [spares.md](spares.md): a second object for each commit and each pack of the catalog, and what that costs
- [two-copies.md](two-copies.md): racing a commit's copies, a second copy of directories, and what both cost
- [three-puts.md](three-puts.md): how many PUTs should race, also where one key or one moment is slow for all
- [ack-replicated.md](ack-replicated.md): answering from the members' disks, and storing commits in segments
- [idle-servers.md](idle-servers.md): why idle servers and a lone commit take CPU
- [repairs.md](repairs.md): one verdict on a stored object, and how a server finds and repairs a bad copy
- [gaps.md](gaps.md): why version numbers jump after a recovery or a restore, and how far
- [stop-marker.md](stop-marker.md): a recovery that stops the old cluster, and trusts neither the listing nor the bucket
- [answers-that-pass-for-the-stores.md](answers-that-pass-for-the-stores.md): the answers of a gateway that no client can tell from the store's
- [reading-history.md](reading-history.md): a diff that reads ahead, and a watch that skips

**Speed**

- [against-2802e2b1-on-one-machine.md](against-2802e2b1-on-one-machine.md): among 1,200 ghosts a failover no longer slows lookups, and the write p99 falls from 745 to 191 ms; mounts and the SDK are no worse; a run's move there takes 280 ms more
- [overload-that-feeds-itself.md](overload-that-feeds-itself.md): what is carried at twice the capacity, and what looked like a collapse
- [where-a-commit-waits.md](where-a-commit-waits.md): each stage of a commit, timed; a batch that takes late writes, and a fourth PUT
- [a-failover-keeps-leases.md](a-failover-keeps-leases.md): mounts ask a new committer for their places again before they acknowledge its recall; and three ways to fewer reads
- [announcements-built.md](announcements-built.md): a lookup vouches for the directories beneath it for 100 ms, and a move is announced first
- [benchmark.md](benchmark.md): how the load is offered, and every answer checked
- [hedging.md](hedging.md): repeated PUTs, and the cadence of commits
- [parallel-apply.md](parallel-apply.md): one apply loop, or several
- [thin-committer.md](thin-committer.md): replay in runs, cheaper saves, and what a write costs
- [real-committer.md](real-committer.md): what a mount's write costs a real committer, and why it had seemed three times as much
- [huge-directories.md](huge-directories.md): random names, without rewriting every leaf
- [bare-sessions.md](bare-sessions.md): sessions without HTTP/2
- [crowds.md](crowds.md): thousands of clients that come at once, and one user's storm
- [pacing.md](pacing.md): fewer frames when a server is busy
- [cheap-sessions.md](cheap-sessions.md): one epoll set and a pool of workers, and what a request still costs
- [memory.md](memory.md): page faults, and Go's collector
- [store-client.md](store-client.md): the cost of a request to the store, and the fake store
- [client-failover.md](client-failover.md): when the SDK retries, and when it leaves a server

**Size and bounds**

- [bounds.md](bounds.md): what happens one past each bound that can change an answer
- [a-billion.md](a-billion.md): collecting and checking a billion entries, in 4 GiB
- [bounded-checkpoints.md](bounded-checkpoints.md): a catalog, a reply cache and a tail that are never handled whole; damage
- [import.md](import.md): a billion entries, node size and compression
- [cold-reads.md](cold-reads.md), [scale-out.md](scale-out.md): trees beyond memory, and more servers
- [four-thousand-mounts.md](four-thousand-mounts.md): the main job, and faults, with 4,000 mounts on separate machines
- [age.md](age.md): the lab's days speeded up, what grows with them, and what breaks first
- [thin-link.md](thin-link.md): sharing a thin link to the store
- [costly-writes.md](costly-writes.md): charging a write for its work
- [full-bucket.md](full-bucket.md): a reserve that lets a full bucket be emptied
- [cushion.md](cushion.md): room in the bucket that one token cannot take
- [dead-mounts.md](dead-mounts.md): a dead mount is waited for once
- [memos.md](memos.md): trusting a disk after a crash, and restarting all servers
- [slow-store-path.md](slow-store-path.md): a committer with a slow path to the store
- [storms.md](storms.md): one user's storm
- [throttled-store.md](throttled-store.md): a store that throttles
- [unsteady-servers.md](unsteady-servers.md): a server that stutters, or loses packets
- [what-faults-cost.md](what-faults-cost.md): the runs behind the manual's table of faults

**Ways in**

- [ci-that-cannot-hang.md](ci-that-cannot-hang.md): cI that cannot hang, and the list of its whole runs
- [one-open-file.md](one-open-file.md): two open files that reach one content on a mount are made one
- [locks-by-path.md](locks-by-path.md): an SDK client loses its locks if another removes a file that it has locked
- [large-displaced-saves.md](large-displaced-saves.md): a displaced save that is too large leaves out what its home has
- [groups-of-copies.md](groups-of-copies.md): a copy keeps a group that decides who may read, or that group's rights go
- [fsspec-removes-what-it-listed.md](fsspec-removes-what-it-listed.md): a file system remembers the versions of its listings, and removes by them
- [failed-tasks.md](failed-tasks.md): all that a failed task wrote is unfinished; in one that succeeds, what SIGKILL found open
- [emptiers-that-lock.md](emptiers-that-lock.md): a file that may mix two jobs, or lacks a rank's part, stays unfinished
- [a-delete-is-a-run-of-removals.md](a-delete-is-a-run-of-removals.md): the third guard on deletes: a run that no listing ends, and that every S3 endpoint sees
- [find-and-sync.md](find-and-sync.md): searching by totals and versions, a sync with no state, and the console in a browser
- [python.md](python.md): a Python client that drives the Go SDK in a child process
- [each-way-in.md](each-way-in.md): everyday jobs timed through the SDK, the command line, Python, a mount and S3, and values as people type them
- [mount-redesign.md](mount-redesign.md): why the mount was written again; what a FUSE request costs; what one kernel inode stands for
- [read-leases.md](read-leases.md): why the kernel keeps no names; leases on paths; a move under 4,000 holders
- [ask-the-holder.md](ask-the-holder.md): how a server learns that a file has just been closed
- [the-number-through-mounts.md](the-number-through-mounts.md): the budget of an operation through a mount, what waking a core costs, and why 40,000 a second was missed
- [a-thin-mounts-processor.md](a-thin-mounts-processor.md): a clock that woke the runtime's monitor, checks of permissions in the device's reader, and an idle mount's rest
- [waking-cores.md](waking-cores.md): spinning for the next lookup, what priorities and pinning did not gain, and why 20,000 a second through mounts was not shown
- [quiet-subtrees.md](quiet-subtrees.md): leases on whole directories that nobody is changing, and what a new committer does about them
- [kernel-names.md](kernel-names.md): why names in the kernel cannot be exact, and the guards of `--kernel-names`
- [three-mounts.md](three-mounts.md): three mounts against a local directory, and two limits of Linux that it found
- [directories-in-the-kernel.md](directories-in-the-kernel.md): three limits of Linux on directories, and the mends that were tried
- [every-short-story.md](every-short-story.md): an exhaustive test of one open file, with no kernel; what it finds and what it cannot reach
- [release-finishes.md](release-finishes.md): every close saves and only the release finishes; unmounts; which failed saves are sent again
- [mount.md](mount.md): the first mount, which the next three entries and last-close.md also describe
- [mount-admin.md](mount-admin.md): subtree mounts, `df`, fstab, and waits that a kill ends
- [mount-speed.md](mount-speed.md): one request for a system call, a lone writer, and the benchmark through mounts and S3
- [mount-tools.md](mount-tools.md): `ln`, extended attributes and `tail -f`
- [writer.md](writer.md): one write path, which saves only what changed; appends from many mounts
- [large-file-checks.md](large-file-checks.md): fsx and fio from two mounts under faults; what a BAM of 2.4 GB costs, and why
- [last-close.md](last-close.md): a file is unfinished until its last close; proving that a close is the last; what that costs
- [open-files.md](open-files.md): files that stay open show as being written; which close is the last; output that outlives its directory
- [reader.md](reader.md): one read path: how far to read ahead, one memory budget, and a cache on the client's disk
- [large-files.md](large-files.md): large files through a mount, beside JuiceFS: the roofline, and each change's gain
- [against-juicefs.md](against-juicefs.md): two mounts side by side, rate by rate; the older comparison of libraries
- [take-over.md](take-over.md): replacing a mount's process under running jobs, and keeping jobs out of the bare directory
- [workspaces.md](workspaces.md): `coppice run`, which works on the local disk and publishes in one commit
- [stopped-helpers.md](stopped-helpers.md): how a task tells the helpers that it stops from workers that are killed, and why a user's cannot
- [forcing-a-task.md](forcing-a-task.md): how kept work wins its conflicts, and undoes nothing else
- [write-handle.md](write-handle.md): a save in doubt is sent again; kept saves; how the SDK was cut into layers
- [calls-in-doubt.md](calls-in-doubt.md): what the repeat of each call of the SDK means, and the table that tests them all
- [last-slash-in-fsspec.md](last-slash-in-fsspec.md): why `rm` of `*/` takes only directories, and a copy takes files too
- [store-deadline.md](store-deadline.md): transfers outlast an outage, and only those who wait have a deadline
- [handover.md](handover.md): reading a fresh file that the store still hides
- [s3.md](s3.md): the tree as buckets and keys
- [access.md](access.md): tokens, rights and TLS
- [strangers.md](strangers.md): what a connection without a token may cost
- [limits.md](limits.md): what one token may hold, and how keys change
- [console.md](console.md): the web console, the metrics, and rolling restarts
- [a-guard-that-fails-closed.md](a-guard-that-fails-closed.md): a guard on deletes that fails closed
- [lost-locks.md](lost-locks.md): a lost lock stops one user, and only if something came between
- [no-origins.md](no-origins.md): never infer where a file came from
- [older-kernels.md](older-kernels.md): older kernels
- [one-inode-across-a-move.md](one-inode-across-a-move.md): an open file keeps its inode across another client's move
- [parts-in-tasks.md](parts-in-tasks.md): a task and unfinished files
- [writes-beside-mappings.md](writes-beside-mappings.md): a write beside a mapping
- [last-to-empty.md](last-to-empty.md): the last to empty a file owns it
- [splitting-the-mount.md](splitting-the-mount.md): splitting the mount's one type
- [appenders-follow-an-emptying.md](appenders-follow-an-emptying.md): a Writer that only appends follows an emptying

**Evidence**

- [attacking-the-last-gains.md](attacking-the-last-gains.md): an independent attempt on announcements, feeders, memory, pins and the audit, which found nothing
- [attacking-kept-leases.md](attacking-kept-leases.md): an independent attempt on leases that outlast a failover, and a review of the changed checks
- [attacking-late-mends.md](attacking-late-mends.md): what an independent tester broke in the late mends, and what held
- [attacking-announcements.md](attacking-announcements.md): an independent attempt on vouching: no stale answer, one stall, one cost
- [seeded-runtime.md](seeded-runtime.md): simulated schedules run on a Go runtime that a seed governs, so each repeats exactly
- [review-of-changed-checks-mount.md](review-of-changed-checks-mount.md): an independent review of the mount's changed checks
- [review-of-changed-checks-deletes.md](review-of-changed-checks-deletes.md): an independent review of the third guard on deletes, and of its changed checks
- [review-of-changed-checks-servers.md](review-of-changed-checks-servers.md): an independent review of the changed checks of the servers and of CI, and of a rolling upgrade
- [review-of-changed-checks-clients.md](review-of-changed-checks-clients.md): an independent review of the changed checks of Python, walks and undeletes
- [review-of-changed-checks-upkeep.md](review-of-changed-checks-upkeep.md): an independent review of the changed checks of collection, backups and restores
- [review-of-changed-checks-tasks.md](review-of-changed-checks-tasks.md): an independent review of the changed checks of tasks and groups
- [review-of-changed-checks-sdk.md](review-of-changed-checks-sdk.md): an independent review of the SDK's changed checks
- [torture.md](torture.md), [simulation.md](simulation.md), [separate-machines.md](separate-machines.md): faults, and how the answers are checked
- [independent-check.md](independent-check.md): the promises, checked by someone who wrote none of the code
- [whole-check-at-format-8.md](whole-check-at-format-8.md): every run of that check at format 8, and what no record covered
- [last-reading-of-the-engine.md](last-reading-of-the-engine.md): a fresh reading of collection, backups, commits and servers, with its false alarms
- [leads-about-servers.md](leads-about-servers.md): what each of the testers' leads about servers and stores gave
- [seen-without-a-cause.md](seen-without-a-cause.md): tries at stalls and other faults that were seen once
- [reading-the-last-fixes.md](reading-the-last-fixes.md): a reading of the fixes that followed, and S3 and the command line beside open files
- [mutations.md](mutations.md): checks and syncs taken out one at a time, and the test that notices each
- [breaking-the-fixes.md](breaking-the-fixes.md): an attempt on the defaults, the copies and the counts, and a review of their tests
- [fault-test-review.md](fault-test-review.md): two reviews of changes that eased the tests, and what was put back
- [eased-checks.md](eased-checks.md): a review of six changes that eased the outside check
- [contradictions.md](contradictions.md): 18 places where one document took back what another promised
- [ci.md](ci.md): what CI runs side by side, and what alone
- [chance-failures.md](chance-failures.md): tests that failed now and then, and the three bugs behind them
- [cost-of-the-fixes.md](cost-of-the-fixes.md): what mending the known bugs cost in speed and formats
- [marked-tests.md](marked-tests.md): how a test is marked as expected to fail
- [three-stalls.md](three-stalls.md): stalls that were seen once, and what is known of them
- [earlier-figures.md](earlier-figures.md), [earlier-scale.md](earlier-scale.md): rates, failovers, a billion files and 24 servers, as measured before format 6
- [bugs/](bugs/README.md): a file for each later bug, by area and severity
- [bugs.md](bugs.md): every bug that these found, with its test
- [a-test-of-tasks-and-modes.md](a-test-of-tasks-and-modes.md): an independent test of tasks and modes
- [testing-the-guard-on-deletes.md](testing-the-guard-on-deletes.md): an independent test of the guard on deletes
- [testing-lost-locks.md](testing-lost-locks.md): an independent test of lost locks and dead mounts
- [fewer-lookups.md](fewer-lookups.md): the requests of a thinly loaded mount, with and without `--allow-other`
- [habits.md](habits.md): refusals of the command line that only cost time, and those that stay
- [console-names.md](console-names.md): the console and names for one directory
- [python-imports.md](python-imports.md): a circle of imports, and helpers that libraries could replace
- [ghosts.md](ghosts.md): 4,000 mounts on one machine
- [where-the-time-goes.md](where-the-time-goes.md): what an operation through 4,000 mounts waits for, and its limit
- [announcements-tried.md](announcements-tried.md): announcing moves in place of leases on directories: measured, and not in this release
- [outdated-reproductions.md](outdated-reproductions.md): reproductions that new rules have outdated
- [testing-the-last-to-empty.md](testing-the-last-to-empty.md): testing "the last to empty a file owns it" from outside
- [testing-memos-and-brakes.md](testing-memos-and-brakes.md): an independent test of memos, gates and brakes

## Old and new names

Entries keep the text that they were written with. The same changes apply inside the names of tests, flags and metrics:
`--fold-every` is now `--checkpoint-every`. Older entries also describe designs that later ones replaced: rows for uploaded chunks ([extents.md](extents.md)),
the trash in the catalog ([trash.md](trash.md)), saves of whole files ([writer.md](writer.md)), and waiting for a fresh file ([handover.md](handover.md)).

| an entry says | now |
|---|---|
| fold | checkpoint |
| checkpoint (of a collection) | saved progress |
| chain | commit log |
| books | catalog |
| ledger | reply cache |
| depot | block store |
| ticket | write lease |
| rebase | reload |
| kit | base blocks: the existing blocks that a commit modifies |
| graft | external subtree |
| pile, twig, print | insert buffer, leaf parent, fingerprint |
| tidy | compact; of the collector's extents, merge |
| scout | prefetcher |
| shelf | version cache; in a workload, input set |
| barrier, round (of reads) | read index |
| term (of a committer) | epoch; the code that runs one is the sequencer |
| term (of a lease) | duration |
| life | incarnation (of a process); lifetime (a duration) |
| charter, convene, convener | configuration, reconfigure, coordinator |
| greeting, roster | hello, server list |
| patience | timeout |
| bare session | framed session |
| `chain.Log.Reach`, `Options.Reach`, `history.Terms` | `commitlog.Log.StateAt`, `Options.AtPoint`, `history.Conditions` |

| package in `internal/` | now in `internal/` |
|---|---|
| `mount` `s3api` `console` `mirror` `health` | the same names, in `frontend/` |
| `peer` `metrics` | the same names, in `server/` |
| `gc` `fsck` `ingest` `recovery` | the same names, in `maintenance/` |
| `commit` `replica` `access` | the same names, in `engine/` |
| `chain` | `engine/commitlog` |
| `objstore` `diskcache` | the same names, in `storage/` |
| `depot` | `storage/blockstore` |
| `namespace` `block` | the same names, in `core/` |
| `tree`, `books`, `wire` | `core/btree`, `core/catalog`, `core/codec` |
| `retry` `planted` | the same names, in `base/` |
| `bare`, `outbox`, `ahead`, `heap` | `base/framing`, `base/sendqueue`, `base/readahead`, `base/memlimit` |
