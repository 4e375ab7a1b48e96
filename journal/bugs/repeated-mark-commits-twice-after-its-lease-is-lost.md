# A repeated transaction with a lost mark was committed twice

**Found by** an independent test of the mends of copies and marks.

**How it showed.** A transaction with `Tx.Mark` ended in doubt, and was repeated after the lease had ended. Its move and its put were made again.

**Cause.** The repeat of a lost mark counted as a new transaction.

**Fix.** The attempt in doubt is always sent first. If it was applied, or is now, the mark keeps the lease that it had, and so is `Lost`.

**Test.** `TestAMarksCallInDoubtCanBeRepeated`, in `client/clustertest`.

**Cost.** Such a mark must be set again, or finished by `Tx.Finish`, as any that is lost.
