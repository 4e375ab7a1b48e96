# A kept `SaveTo` was resaved into its source

**Found by** an independent test of the Go SDK.

**How it showed.** A template was changed and saved under another name, in doubt, and kept. `coppice resave` wrote the changes into the template.

**Cause.** The record named only the Writer's own file.

**Fix.** It also names where the last `SaveTo` was going, if that was another path, or if its transaction may have moved the file. `resave` then asks for the path, since it cannot commit the transaction that went with the save.

**Cost.** Such a `resave` needs a `PATH`.

**Test.** `clustertest.TestAKeptSaveToOfAnotherFileLeavesItsSourceAlone`.
