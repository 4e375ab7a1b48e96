# A lost mark finishes for one who resumed it and died

**Open.**

**How it showed.** A writer lost its mark. Another marked the file with `Resume`, and died. The first came back and finished, and the file passed for whole, with the other's part in it.
By the same rule it does if `coppice finish` clears the lost mark, and a later writer dies before the first is back. A mount does not resume a file in place, so that is the only way to it from mounts alone.

**Cause.** A file only counts its writers. One whose mark is lost takes one dead writer off that count, and cannot see that its own place has been given up meanwhile.

**Why the client cannot tell.** Old versions show the count, but not who was alive. A count that falls from two to one is the same whether a live writer has finished, or somebody has resumed two dead ones.
To take no place after any such change would leave a whole file unfinished whenever one of two appenders loses its lease.

**What is left to try.** Neither has been built. An entry could record the version in which it was last resumed, which is a change of format.
Or the client could search the history for a version with no writers, which covers `coppice finish` while the history lasts, and not `Resume`.

**Test.** `TestALostMarkDoesNotFinishForOneWhoResumedItAndDied` in `client/clustertest` is expected to fail. `TestALostMarkIsFinishedAfterAnotherWriterHasComeAndGone` is what a fix must not break.
