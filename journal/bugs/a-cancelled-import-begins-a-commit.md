# A cancelled import could begin one more commit

**How it showed.** By reading. The condition on its row kept the result exact.

**Cause.** A piece was committed under a context that outlives the import by 2 s, with no look at whether that had ended.

**Fix.** It looks first.

**Test.** `simtest.TestACancelledImportBeginsNoCommit`, under `maintenance/ingest`.

**Cost.** Nothing that we know of.
