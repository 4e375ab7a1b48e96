# A finish with the last bytes made a moved part whole

**Found by** an independent test of the Go SDK.

**How it showed.** A marked file was moved. Its writer then finished the mark in one transaction with its last put, patch or `SaveTo`. Those bytes went to the old path, and the moved part passed for whole.

**Cause.** A finish follows its file, unless the transaction guards the path. Bytes go by path.

**Fix.** A transaction that writes where the mark was set finishes only there, as a guarded one does. That costs one more write, which nobody waits for.

**Test.** `TestAFinishWithTheLastBytesDoesNotMakeAMovedPartWhole`.
