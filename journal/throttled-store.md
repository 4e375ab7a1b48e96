# A store that throttles

When the store took 30 PUTs a second under a prefix, writes were answered in bursts up to 2.8 s apart, with a p99 of 4.9 s.
The committer went on making 66 commits a second, each of up to three PUTs. A refused PUT backed off for up to a second, and commits are published in order, so each waited for the unluckiest before it.

Each 503 lengthens the time between commits by a tenth and 2 ms, up to 250 ms, and that time falls to a third in about 4 s (`base/uplink/throttle.go`). While it is 5 ms or more, no PUT is hedged.
So commits are fewer and larger, and the store refuses about two PUTs a second, which is what it takes to follow its limit.

In simulated time, with 200 writes a second for 20 s, three runs each:

| | p50, ms | p99, ms | PUTs refused |
|---|---|---|---|
| before | 1,416 to 1,612 | 3,207 to 4,784 | 4,711 to 5,363 |
| no hedging alone | 1,639 to 1,843 | 4,168 to 4,447 | 3,216 to 3,576 |
| spacing alone | 71 to 73 | 157 to 162 | 47 to 50 |
| **both** | 55 to 58 | 140 to 152 | 36 to 40 |

We expected more of ending the hedges. Two PUTs for each commit are still far over the limit, so alone it gains nothing.

- **One stray 503 changes nothing.** It gives 2 ms, and the usual cadence is 15.
- **A 503 counts only if the store has taken a PUT in the last second.** Some stores answer so in an outage, and writes would otherwise be slow for seconds after its end.
- **Packs have a spacing of their own,** which only ends their hedging. They lie under other prefixes, so their refusals say nothing about commits.
- **Not built:** shorter retries, which only add refusals, and one copy of each commit while throttled, which would weaken [a promise](two-copies.md).

A store that answers a fixed share of requests with 503, whatever their rate, drives the spacing up to 250 ms for no gain. That is why the bound is so low.
