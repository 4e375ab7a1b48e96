# An independent attempt on leases that outlast a failover

It found no stale answer, and one new wait.

## The wait

A live mount that reached a new committer over 250 ms late had its poll held behind two commits: the note of its absence, and the row that ends it.
Meanwhile it heard no recall and no question. If that took over 4 s, it lost its lease though it was polling. With a mount 0.6 s late, in seconds:

| a PUT takes | a directory's move, 2802e2b1 | with notes | `stat` of the mount's open file, 2802e2b1 | with notes |
|---|---|---|---|---|
| 0.3 | 0.6 | 0.7 | 0.2 | 0.4 |
| 1.5 | 1.7 | 4.0 | 0.2 | 2.5 |
| 2.5 | 2.7 | 9.5 | 0.1 | 7.0 |

## What held

Five real mounts read counters that were kept as names, owners, links and listings: one plain, one of 2802e2b1, and the others with `--allow-other`, `--kernel-names` or both.
They were stopped or cut off for up to 6 s, while one to three committers in a row were killed, ended, or paused or cut off and let back. A checker compared the times of reads and changes.

| attacked | result |
|---|---|
| 9 runs with 291 faults of the committer: both rules, a hostile and a slow store, and in five of them servers of either release at each start | No stale answer in 990,000 reads beside 14,000 changes. Three runs had grants that cover earlier answers. |
| the checker itself, with `keep-refused` and `cover-old-answers` planted | It caught both. |
| either release's `recover` from an earlier bucket, with one mount stopped through it and a failover | The undone directories were gone. |
| `backup restore` under running mounts | They were denied, and answered nothing from memory. |
| rows with notes, under 2802e2b1's servers, `fsck`, `backup` and `gc --audit`, and either release's restore | All passed. |

Not tried: a revocation or a take-over during a failover, and thousands of mounts. By reading, an old committer waits 4 s for the noted row of a mount that is alive.
Also by reading, `mayKeep` accepts a mount that has heard of a later version than the epoch began with. Only old disks that go unnoticed lead there, but the mount would then keep lost directories.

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
