# Another program's lock made a rank's part whole

**Found by** an independent check of recorded requests.

**How it showed.** Two ranks shared a file, which was removed, restored and removed again. A program on one mount held the lock of an unlinked file. The file came back whole, with zeros for one rank's bytes.

**Cause.** Such a lock [keeps a writer from a restored file](restored-file-has-two-lock-holders.md). It did so in the trash too, and the writer's own copy ended whole.

**Fix.** Writers share a file that is in the trash again, as they do after its first removal: no lock reaches there, and each save adds an item.
One that another file's lock keeps from a file in the tree leaves its copy unfinished, if that file has other writers, or changes that it has not seen.

**Left.** The file in the tree cannot know of a rank that has never saved, and ends whole without its part. That rank's `close` gives `ESTALE`.

**Cost.** None.

**Tests.** "ranks beside a lock file are removed twice" in `mount.TestWritersShareAFileUntilOneChangesAnothersBytes`, and `mount.TestARankThatALockKeepsFromItsRestoredFileLeavesNoWholePart`.
