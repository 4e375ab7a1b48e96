# Locks across mounts, and marks of open files

## The problem

The mount left locks to each machine's kernel. So `flock -n` succeeded on two mounts at once, and sqlite from two mounts reported 31 inserts
and kept 29. Nothing told a delete that a file was still being written, either. [The manual](../docs/guide/rules.md#locks) describes what was built.

## Options

All the losing options were argued, and none was built.

**Where a claim is kept.**

| option | for | against |
|---|---|---|
| In the committer's memory, with a grace period after a failover in which holders claim their locks again, as in NFS | No commit for a lock. | Nobody can lock during the grace period, and its end is a clock that decides who is right. |
| In the file's entry | It follows moves for nothing. | Clones and versions would carry locks, and the end of a lease could not find its files. |
| Rows keyed by path | Simple. | A move rewrites a row for each claim beneath it, and 4,000 workers may write beneath one directory. |
| **Rows in a trie of the claimed paths** (85e5fb3) | A move relinks one node: the same rows above 1 claim and above 4,096. A claim can be released after its file has gone. | The first claim on a path makes two rows for each level. |

**Unfinished files.** Flagging a file when its writer's lease expires would miss the clones and versions taken before then. So the mark itself
raises a count in the entry, and only its writer lowers it. Expiry then changes nothing in the tree, and a clone of a directory is right without being looked into.

**Expiry.** A time of expiry in the row, as write leases have, ends every lease after an outage or a jump of the clock, and rewrites the row at each renewal.
Instead the committer counts silence in its own ticks, and a renewal counts when it arrives, whether or not it can be committed.

**Waiting.** Retrying with a backoff is unfair, and with eight contenders most commits would be refusals. A waiter joins a queue in the catalog, the
commit that releases the lock grants it to the next, and the waiter learns of that from a read that its server holds for up to 2 s. At first each such read looked at
its row after every commit (85e5fb3). With 4,000 clients waiting, three servers then used 3.5 cores. Now one goroutine reads each commit's rows and wakes those concerned,
and the same load takes 0.85 cores, renewals included.

**An operation states all that its owner is to hold,** instead of a range to add or remove. So one whose outcome is unknown is put right by sending the
wanted state again, and only clients split and merge ranges.

## What went wrong on the way

- The first design fenced by the lease alone. But a save can time out, its lock be released, and the save land afterwards under the same live lease.
  So a fence has a generation, which such a save raises.
- Locks first stayed with the old file at any replacement. But `exec 9>lockfile` replaces the file, so each contender would have had a lock of its own.
- The mount first knew an owner by the kernel's number alone. See [bugs.md](bugs.md).
- Linux drops the answer to a GETATTR if a notification for the inode arrives meanwhile, and a read then ends at the old size. So a lock notifies only if the
  file has changed since the last notification, and before it returns. If the file has other handles or owners, it first gives the kernel the last byte, which sets the size.
  That last step rests on reading Linux's rule: with it taken out, 15 runs of `TestReadersOnOneMountAllSeeTheWholeFile` did not meet the race.

## Figures

On `coppice dev` with the `hostile` store and default flags, one run each, on a machine with a load average of about 70. The times are rough.

| run | result |
|---|---|
| `flock -n` while another mount holds the lock | refused; `flock -w 1` gives up after 1.01 s |
| `kill -9` of the holder's mount | the waiter is granted after 7.7 s |
| Eight mounts, each keeping one file open, append 1,000 lines each under `flock` | 8,000 whole, distinct lines in 738 s; all eight finished within a second of each other |
| `flock -n FILE true` 30 times in a row, on two mounts in turn | Of 90 calls in three such runs, one was refused, since the kernel does not wait for a release at the last close. |
| 4,000 SDK clients wait for a shared lock | All are granted 0.2 s after the release. When all die, an exclusive lock is granted after 8.3 s. |
| sqlite with its rollback journal, one insert in each transaction, from four mounts for 200 s. A mount, where possible one with its journal open, was paused for 13 s six times and killed three times. The committer was killed three times and paused for 10 s twice. | 159 inserts reported, and those 159 present; `integrity_check` passes; 8 others failed with an I/O error |
| `coppice torture --duration 40s`, seeds 1 to 4 | 63 races under locks, no violation. With the mount's locks switched off, the first such race fails. |
