# A repeated `Commit` was a new transaction

**Found by** a table that puts each kind of operation in doubt, and repeats it.

**How it showed.** `Tx.Commit` was called again after `ErrUnknown`. It moved or removed another client's new file, or was refused though the first had been applied.

**Cause.** Only a transaction with a mark kept its identity between calls.

**Fix.** A `Tx` keeps the client's id and sequence of a commit that is in doubt, and repeats under those. A call such as `Client.Move` has no object that could keep them, and is a new write each time.

**What else was considered.** An identity of its own for each transaction would be remembered for ten minutes, but would fill the reply cache at a few hundred a second. It would also let a write that was given up land after the client's next.

**Test.** `TestARepeatedCommitAppliesEveryKindOfOperationOnce`.

**Cost.** Servers forget an outcome once its client goes on to a later write. Every repeat is then `ErrUnknown`, and a program that wants to try anyway must build a new `Tx`.
