# A repeated save of a `Writer` landed after its lock had ended

**Found by** a search for the mistake that [transactions had](a-repeated-commit-lands-after-its-lock-was-lost.md).

**How it showed.** A `Sync` or `SaveTo` under a lock ended in doubt, and the lock was lost or released. The repeat overwrote the next holder's bytes.

**Cause.** A repeat was sent under the client's present locks.

**Fix.** A save remembers the locks of its first try. If one has ended, the repeat only asks for the outcome, and gives `ErrFenced` if no try was applied.

**Cost.** As for transactions, the release of any of the client's locks counts. The `Writer` keeps its changes, and a further call saves them.

**Test.** `clustertest.TestARepeatedSaveIsNotAppliedOnceItsLockIsGone`.
