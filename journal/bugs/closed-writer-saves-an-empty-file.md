# A closed `Writer` replaced a file by an empty one

**Found by** an independent test of the Go SDK.

**How it showed.** `SaveTo` with `Replace`, after `Close`, returned nil and left an empty file.

**Cause.** `Close` makes the handle look like that of a new file, and only changes checked whether it had ended.

**Fix.** Saves check that too.

**Cost.** None.

**Test.** `clustertest.TestAClosedWriterSavesNothing`.
