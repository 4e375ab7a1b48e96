# A transaction's second mark dropped its first

**Found by** an independent test of the Go SDK.

**How it showed.** A transaction marked two files, and the first passed for whole.

**Cause.** `Tx` had one field for a mark. A `Before` lost its mark too.

**Fix.** A transaction with two marks, or one mark at two paths, fails with `ErrInvalid`. A `Before` keeps its mark.

**Test.** `TestATransactionWithTwoMarksIsRefused`, in `client/clustertest`.

**Cost.** Two marks take two transactions. To allow more, the answer to a write would have to describe several files.
