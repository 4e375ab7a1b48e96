# A transaction's name of an old version kept nothing, and one that released its source never ended

**Found by** an independent test of the core.

**How it showed.** - `Tx.NameDirectory` with an earlier version was acknowledged for a path that this version lacked, and kept nothing.
- A transaction that released a name and then copied from it was repeated for ever as "unavailable". One that gave a name and then copied from it was refused as "not found".

**Cause.** Only `Client.NameDirectory` looked into the earlier version, on the client's side. And a server resolved each name as it was before the transaction, while the committer checked it as it was at that step.

**Fix.** The server that prepares a write looks for the directory, for every route, and follows the write's own names from step to step. A copy from the transaction's own version is refused as invalid.

**Test.** `TestATransactionsNamesTakeEffectInOrder`.
