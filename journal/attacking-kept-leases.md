# An independent attempt on leases that outlast a failover

It found no stale answer, and two new waits.

## The waits

A live mount that reached a new committer over 250 ms late had its poll held behind two commits: the note of its absence, and the row that ends it.
Meanwhile it heard no recall and no question. If that took over 4 s, it lost its lease though it was polling. With a mount 0.6 s late, in seconds:

| a PUT takes | a directory's move, 2802e2b1 | with notes | `stat` of the mount's open file, 2802e2b1 | with notes |
|---|---|---|---|---|
| 0.3 | 0.6 | 0.7 | 0.2 | 0.4 |
| 1.5 | 1.7 | 4.0 | 0.2 | 2.5 |
| 2.5 | 2.7 | 9.5 | 0.1 | 7.0 |

With the mend that answers such a mount at once, the last row is 2.9 and 0.4.

The other is the price of the note's safety. If a committer of 2802e2b1 follows one that has noted a live mount, moves wait 4 s, once.

## What held

Five real mounts read counters that were kept as names, owners, links and listings: one plain, one of 2802e2b1, and the others with `--allow-other`, `--kernel-names` or both.
They were stopped or cut off for up to 6 s, while one to three committers in a row were killed, ended, or paused or cut off and let back. A checker compared the times of reads and changes.

| attacked | result |
|---|---|
| 12 runs with 380 faults of the committer: both rules, a hostile and a slow store, take-overs of mounts, and in six of them servers of either release at each start | No stale answer in 1.26 million reads beside 14,800 changes. Six runs had grants that cover earlier answers, and two the mend. |
| the checker itself, with `keep-refused` and `cover-old-answers` planted | It caught both. |
| either release's `recover` from an earlier bucket, with one mount stopped through it and a failover | The undone directories were gone. |
| `backup restore` under running mounts, and a revocation just after a failover | They were denied, and answered nothing from memory. |
| rows with notes, under 2802e2b1's servers, `fsck`, `backup` and `gc --audit`, and either release's restore | All passed. |

Not tried: thousands of mounts, and old disks that go unnoticed. By reading, those let a mount keep lost directories, unless `mayKeep` refuses one that has heard of a later version than the epoch began with.

## The changed checks

| check | verdict |
|---|---|
| `carried_per_s` | Honest. It counts answers, never failures, in the time that the counters cover, and `holds` does not use it. It can exceed the offered rate. Under overload, costs for each operation are not comparable with 2802e2b1's. |
| `--warmup-rate` | It drops the warm-up's backlog, as it says. The printed report omits it, and such a run can still "hold", so quote it with any figure. |
| forks ahead of the load | As strict. A killed server may now start again while a mount is frozen. |
| `twins`, `promises` | Stricter. `kept` is not among the standard scenarios. |
| a write without a quorum (04cbf387) | The same assertions, but its last retry no longer meets a real deadline. No test of the client noticed the removal of `deadlineMargin`, and neither did the old form of this one. |
| completions (04cbf387) | The same assertions. Nothing tests the wait of 2 s. |
| 0aa58cc9 | It differs from 04cbf387 only in the journal. |
| the tests that it lists as failing (e70badc9) | As strict. They still wait until a server says that it has forgotten. |
