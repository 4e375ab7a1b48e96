# A repeated `Sync` denied an append that had been saved

**Found by** an independent test of the Go SDK.

**How it showed.** A `Sync` was applied in doubt, and the log was moved. Each repeat gave `ErrNotFound`, so the program appended its record again.

**Cause.** The guard of the path refused the repeat before the entry could say that it had the save, and that refusal was returned as it was.

**Fix.** After such a refusal the Writer asks the file itself, by its id, with a save that is refused unless it is a repeat. While a doubt remains, every failure is `ErrUnknown` (`write/doubt.go`).

**Cost.** One more commit in that case. If the file has been removed, the answer stays `ErrUnknown`.

**Test.** `clustertest.TestARepeatedSyncIsRefusedOnlyIfItWasNeverApplied`.
