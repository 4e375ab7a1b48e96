# The baseline

Commit 88b0b95, the baseline, is the first version that did the whole job. It folds the tree in every commit.
These are its figures on the `hostile` store, on an otherwise idle 32-vCPU virtual machine, from
`coppice bench WORKLOAD --rate N --duration D`, with 4,000 workers unless the row says otherwise. Latencies are in ms.

| workload | offered | for | answered | write p50 | write p99 | read p99 | metadata bytes a write | holds |
|---|---|---|---|---|---|---|---|---|
| `lab` | 1,000 | 15 s | all | 113 | 230 | 6 | 20,779 | yes |
| `lab` | 5,000 | 15 s | all | 111 | 203 | 7 | 6,574 | yes |
| `lab`, three runs | 20,000 | 60 s | all | 121–123 | 234–241 | 63–64 | 3,869–3,917 | yes |
| `lab`, 40,000 workers | 100,000 | 15 s | 45,500 | | | | 2,274 | no |
| `lookups` | 100,000 | 15 s | 95,400 | 705 | | | 2,719 | no |
| `bigdir` | 20,000 | 15 s | 15,700 | 2,703 | | | 5,204 | no |
| `moves` | 20,000 | 15 s | all | 116 | 217 | | 1,708 | yes |
| `cold`, 1,000 workers | 500 | 15 s | 499 | 297 | 3,392 | 3,195 | 25,160 | no |

An empty percentile fell among operations that were never sent, or is of reads in a workload that has none. No answer was
wrong, but the audit of `cold` did not finish: it was cut off after 89 s. Each run began while earlier ones
were still being audited, so the short runs may understate it.

It meets the first goal, 20,000 a second within 250 ms, with some 10 ms to spare. Folding every few seconds instead
([when-to-fold.md](when-to-fold.md)), with the work that followed, more than halved the write latency at that rate and wrote
a fifth of the bytes; overloaded, it answers six times as much. [docs/performance.md](../docs/performance.md) has both side by side.
