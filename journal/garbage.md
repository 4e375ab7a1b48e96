# Garbage

The collector has to free what no kept version reaches, at a cost that follows the churn, and stay right
through a pause of any length. Under `lab` at 10,000 operations a second, a bucket that nobody collects
had 583 MiB after 150 s and kept growing; collected, it stayed between 320 and 440 MB from the fourth minute on.

The figures are from the hostile store, with history and trash of 30 s, a fold every 4 s, and 8816a14 or
8370dfe. The machine was shared and overloaded, so counts are worth more here than times.

## What was chosen

**One snapshot gives all the roots.** After the horizon's commit, the roots are its fold, the trash from
before it, the grafts after it, and for each held version its fold and the grafts in its tail. Later
versions need no trace, since they are made from those. The committer refuses any other way back.

**One ticket fences everything.** A collection's first commit revokes the last one's ticket, and each of its
others expects its own. Only collections move packs, so that also proves that a copy's sources are in place.

**No list of the condemned,** though the first design had one. Removing a pack's row already makes it an orphan, and
the sweep has to find orphans anyway, for PUTs that land late. A list would add a table, a commit and a way
to go wrong, to hasten at most one batch of deletes after a crash. Commits are found by listing alone: their
keys sort by epoch and number, so the listing stops at the horizon and is nearly all garbage.

**A trace reads packs, not blocks,** newest first, so each is read once, 16 at a time and past the cache.
It remembers extents: exactly for nodes, where they are also the visited set, and at most 2,048 to a pack for
bodies. Over 2 million waiting nodes it takes the oldest pack first, which drains them. It is limited to
128 MiB/s, and every minute it saves a checkpoint that any server can go on from.

**Generations by size, not a binary counter.** What a collection leaves is traced again when half its size
has been written since. A counter would trace an imported tree at every doubling, whatever its size. (That
is reasoning; the counter was not built.) Deletes write nothing, so everything is also traced when the totals
of what is kept fall by a quarter, and some time after a tree has gone quiet.

**Compaction** takes packs that are at most 60% live, or 12.5% when first judged, since much of the rest is
about to die. A bit flipped on the way would outlive the source, so it checks each live block, by hashes that
[a second trace gathers](bugs/compaction-copied-damage-that-repeated.md). It commits only once the store shows the copy.

## Figures

Blocks traced by successive routine collections, `lab` at 10,000 operations a second, after a full trace:

| files in the tree | a full trace | first | second | then |
|---|---|---|---|---|
| 1.3 million | 47,631 | 5,485 | 9,439 | a full one |
| 10.4 million | 356,162 | 6,451 | 9,562 | 12,811, 6,985, 17,806, 6,556, 24,021, 8,461 |

The small tree is traced whole every third or fourth time because a minute of churn is half its size.
Without a clock (`TestRoutineCostFollowsTheChurn`), 16 collections trace 80 blocks beside 5,000 files and
80 beside 50,000.

Metadata written for each write was 862 bytes with collection and 780 without. In three more pairs of runs
it was 860 and 825, 855 and 800, and 868 and 902: hedging varies by as much as compaction adds.

Over six minutes and 22 collections, sampled with `gc --dry-run`:

| the bucket, against | ratio |
|---|---|
| what a full collection would leave: the tree, the trash, names and 30 s of history | 1.05 to 1.52 |
| the live bytes at the horizon alone, so counting history as waste | 1.7 to 3.4 |

History is large here: 30 s of commits and folds come to about half of this tree. With everything deleted,
released and expired, the bucket went from its peak of 441 MB to 0.36 MB, or 0.08%, and no commit followed.

With `--hold-version`, a new server read back all of about 130,000 files of the first version after the live
tree had deleted them, in each of six runs with collection.

| write p99 | collecting | not |
|---|---|---|
| simulated clock, 500 writes/s, three runs (`go test ./internal/gc -latency -v -run Latency`, last at f65eb26) | 85.0, 84.6, 85.0 ms | 84.0, 85.5, 85.0 ms |
| real, side by side, 6,000 operations/s, load average over 160 on 32 cores | 3,392, 1,425, 905 ms | 3,834, 1,499, 1,098 ms |
| the same at 10,000, load average about 80 | 1,098 ms | 705 ms |

The first leaves out the CPU, and the others measure the neighbours. This needs a quiet machine.

## What the tests can see

Thirty guards were taken out one at a time, and each then failed a deterministic test in `internal/gc`.
`model/gc.pml` passes in 64,872 states, and its eleven broken variants fail.

| race | guard taken out | test that fails |
|---|---|---|
| A collector sleeps for an hour | commits expect the ticket | `CollectorSleepsForAnHourAtEachStep` |
| Two collectors | a new ticket revokes the old | `TwoCollectorsAtOnce` |
| A collector dies | forwarding before deletes; the sweep | `CollectorKilledAtEachStep` |
| A restore brings blocks back | grafts are roots | `RestoreAfterTheHorizonsVersion`, `HeldVersionNeedsAnEarlierRestore` |
| | the committer checks its base | `RestorePreparedBeforeTheHorizonAndCommittedDuringTheTrace` |
| A name or pin comes or goes | the snapshot follows the horizon | `NameTakenJustBeforeTheHorizonIsCommitted` |
| | only kept versions can be held; pins count | `NameTakenDuringTheTrace`, `HoldHandedOverDuringTheTrace` |
| | expiry expects the row unchanged | `PinRenewedAsItIsAboutToBeExpired` |
| An upload began before the horizon | live tickets, and unknown ones, are spared | `UploadBegunBeforeTheHorizon`, `UploadBegunAfterTheSweepsSnapshot` |
| | a file needs a live ticket | `UploaderSleepsPastItsTicket` |
| Stored, and not committed | only what the chain has passed is an orphan | `FoldStoredAndNotYetCommitted`, `GraftStoredAndNotYetCommitted`, `CommitStoredAfterTheSweepsSnapshot` |
| A PUT lands after its delete | the sweep | `HedgedPutLandsAfterItsKeyWasDeleted` |
| A reader's 404 | it asks the newest books again | `ReaderMeetsAMovedBlock` |
| A copy is not visible yet | the wait for it | `CompactedPackIsNotVisibleYet` |

## Wrong guesses

- That a fall in the totals would catch every delete. A file that lived only in the commits of a named
  version is in no fold's totals, so on a quiet tree it outlasted the name for good. A test of real servers
  hung on it; hence the trace of a quiet tree (`TestQuietTreeGivesUpWhatAReleasedNameHeld`).
- That the horizon should stay a whole fold behind. On a quiet tree no next fold comes, and the last delete
  was never collected. The slack is now a second since the fold was announced.
- That compaction should come first. It waits up to 10 s for the store, and a collector that was often
  disturbed never got to what was simply dead.
- That losing the ticket ends every wait. A sweep has none, and would have waited for ever for books that
  had been collected while it slept (`TestSweeperWakesToFindItsBooksGone`).
- That a passing race test tests its race. Four guards could be taken out unnoticed, one of them only after
  the steps were reordered.

## Limits

- Young collections wait while a full one runs: seven minutes for [a billion entries](a-billion.md).
- A node that cannot be read stops every collection that reaches it, before anything is deleted. The
  bucket then grows until the damage is repaired, or the damaged directory is deleted and has expired.
- Packs that are small but full are not merged.

## Its effect on the slowest writes

Two runs of `coppice bench lab --duration 2m` side by side at e9dce62, one with `--server-flag=--gc-every=-1s`: the write p99 was 100.4 ms in both.
With collection (5 of them) a write cost 895 bytes of metadata, and without, 811. This was not measured at the peak.

## Keeping up

At 250,000 operations/s for 10 minutes (10c911a) the bucket did not level off: its peaks rose from 5.7 GB in the second minute to 10.7 GB in the last, and only
14 collections ended. The collector moved a fixed 128 MiB/s, so a longer collection left more for the next, which was longer still. Its rate is now at least five times
that at which folds were written since the last one (e36d59e). Below about 140,000 operations/s that changes nothing; at the peak it can take another core.
