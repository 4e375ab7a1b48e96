# A repeated `SaveTo` committed its transaction twice

**Found by** an independent test of the Go SDK.

**How it showed.** A `SaveTo` that moved the old file to `.bak` ended in doubt, and was called again. It returned nil, and the file was empty. With a guard, it denied a save that had happened.

**Cause.** A call that had operations never counted as the repeat of the save in doubt.

**Fix.** The destination carries the caller's operations, and a mark by its name alone, and those are compared. Newer metadata is saved after the first outcome, and its failure is never a refusal (`write/doubt.go`).

**Cost.** None.

**Test.** `clustertest.TestASaveToInDoubtCommitsItsTransactionOnce`.
