# A saved trace kept a damaged directory, and collection never resumed

**How it showed.** A full trace that had run long enough to save its progress met a damaged directory. The directory was removed, the trash emptied and the history passed,
as the manual says. Every later collection still failed at that block, `coppice gc` included.

**Cause.** Each went on from the saved frontier, which led to the block. Only a trace that ended dropped that record.

**Fix.** A trace that cannot read a block drops the record.

**Test.** `gc.TestASavedTraceDoesNotKeepADamagedDirectoryThatIsGone`.

**Cost.** While the block is kept, each collection traces from the start before it fails. [Only the first saves its progress](failing-traces-filled-the-bucket.md).
