# A Writer read zeros where another had cut its file

**How it showed.** Found by reading. If another's truncation followed a save in the same version, the Writer read zeros up to the size of its own save.

**Cause.** It took the early end of its base for a hole.

**Fix.** It adopts the size that the base turns out to have.

**Test.** `TestAWriterReadsNoZerosWhereItsBaseWasCut`.

**Cost.** None.
