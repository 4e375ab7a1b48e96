# A closed file that was resaved to a new path stayed unfinished

**How it showed.** Servers were killed while mounts with a short timeout wrote. A last `close` gave `ETIMEDOUT`, though its save had been applied.
`coppice resave KEPT NEW-PATH` made a file with all the bytes, but unfinished.

**Cause.** The new file starts as a copy of an earlier version, which counts the writer. `resave` takes the writer off the copy's count only if the record says that it is marked,
and the record had learnt that the save in doubt finished the original.

**Fix.** The record notes the version of that finish. The copy is finished for the writer if its version lies between the mark and the finish. Other writers still count.

**Cost.** The record has one more optional field, `marked_until`. A binary that does not know it leaves the file unfinished, as before.

**Test.** `clustertest.TestAResaveToANewPathIsWholeThoughTheLastSaveWasApplied`.
