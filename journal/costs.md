# What operations cost, in blocks and bytes

Counted by the tests in `internal/namespace/cost_test.go` and `internal/commit/cost_test.go`, run with `-full`
at 9e36dea. Nothing is cached, and the next fold is included. Without `-full` the trees are 50 or 100 times smaller.

| in the tree alone | blocks read | blocks written | bytes written |
|---|---|---|---|
| one create at depth 12, among 2 million entries | 15 | 15 | 9,609 |
| one create at depth 2 | 2 | 2 | 230 |
| du, of 10 files / of a million | 2 / 2 | 0 / 0 | 0 / 0 |
| move | 2 / 2 | 3 / 3 | 305 / 359 |
| recursive delete | 2 / 2 | 2 / 2 | 201 / 205 |
| clone | 4 / 4 | 2 / 2 | 220 / 229 |
| diff of 10 changes in 10 million files | 104 | | |

| through a committer, beside 2 million entries at depth 12 | bytes stored before the answer | with the fold, the books and the ledger |
|---|---|---|
| create | 443 | 12,093 in 4 objects |
| name the version | 338 | 2,229 in 3 |
| clone the directory | 326 | 3,187 in 4 |
| delete it | 328 | 3,474 in 4 |

Since [large twigs have prints](huge-directories.md), the first row is 14, 15 and 16,655, and the diff reads 103 blocks (2b9cc9a).
The create through a committer was not counted again.

Listing the 2 million entries while they were being added to gave one version, and the live heap did not grow.
A tree made a million deep by moves folds, diffs and restarts. A directory copied into itself doubles
until its totals would pass 2^62, and further copies are refused as over quota.
