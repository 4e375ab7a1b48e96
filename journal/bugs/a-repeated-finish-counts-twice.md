# A repeated finish can finish for a dead writer too (open)

**How it shows.** A file has a dead writer, and a live one that has no claim: its lease has ended, or there was no room for one. The live one's finish is applied,
but its answer is lost, and it finishes again. The file then passes for whole.

**Cause.** An entry only counts the writers that have no claim, so each finish takes one away, whoever it was.

**Test.** `clustertest.TestAFinishThatIsRepeatedDoesNotFinishForADeadWriter`, which is expected to fail.

**What could be done.** The mark could ask what became of its first finish before it sends another, as a resave does. Or the entry could hold
[the writers' ids](../last-close.md#one-rule). Neither has been tried.
