# A Writer read zeros where another had cut its file

**How it showed.** Found by reading. If another's truncation followed a save in the same version, the Writer read zeros up to the size of its own save.

**Cause.** It took the early end of its base for a hole.

**Fix.** It adopts the size that the base turns out to have.

**Test.** `TestAWriterReadsNoZerosWhereItsBaseWasCut`.

**Cost.** None.

**Afterwards.** Two ways to save the whole file still differed from what the Writer showed. `SaveToTrash` wrote those zeros, unless a read had come first.
And `SaveTo` with `Replace`, of a file over 64 KiB, took along what another had appended in that version. Both now ask for the size of the base first, which costs each a read.
The test is `TestAWholeFileIsWhatItsWriterShowsThoughAnotherFollowedItsSave`.

That brought a new bug. A token that may write but not read the very path of its grant is told a size of 0. Its Writer dropped the base, and saved only the unsaved end as the whole file, where it used to be denied.
A size of 0 is now confirmed by a read: `TestAWriterThatMayNotReadItsFileDoesNotSaveTheEndForTheWhole`.
