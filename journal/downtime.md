# No lease runs while nobody can renew it

A write lease or a pin lasts two minutes, and is renewed by a commit. After a store outage of 135 s, one collection ended the leases of three of six
live `coppice put -` streams, whose input cannot be read again. Claim leases never had this fault, since the committer counts their time in its own ticks.

| option | verdict |
|---|---|
| Do not count time without commits. | The log cannot tell an outage from an idle tree, so on a quiet tree an abandoned upload would never go. |
| End no lease until the committer has worked for a while. | It needs no row, but the wait must fit every term, from a second to days, and frequent failovers would hold all leases. |
| Extend every lease after an outage. | The work follows the number of leases. |
| **Add the downtime up in one row.** | Chosen. A lease notes the sum when it is renewed, and ends later by as much as that has grown. |

The committer counts time in which writes wait and none is published, time in which its process stands still, and the gap between two epochs, each from 5 s on.
That gap may include idle time. It then gives a lease no more than the rest of its term.

The collector could still judge by an older sum. So each commit adds what is known before it applies a write, and the collector's commit expects the row that it read.

It does not cover a committer that works while one client cannot reach it. That client looks dead, as it must.

`TestNoLeaseRunsWhileNobodyCanRenewIt` has an idle tree, a store that is down, and a time with no committer.
