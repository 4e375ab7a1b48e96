# A mount made a whole file of a dead writer's part

**How it showed.** A file's writer had died, so it was unfinished. `cp` of it on a mount made a whole copy.
And a program that edited it in place, while another client replaced it, won at its close and left the edited part as a whole file.

**Cause.** A mount lets programs read an unfinished file, and took no note of where the bytes that they write have come from.
A winner takes none of the marks of the file that it started from, since a live writer's would never be finished there.

**Fix.** A file that `copy_file_range` gives bytes of an unfinished one is left as a dead writer's is, unless it is truncated to nothing. So is a winner, or an item in the trash, whose file had been abandoned when it was opened.
Reading is as it was, so the log of a job that crashed can be read and copied.

**Test.** `mount.TestACopyOnAMountOfADeadWritersFileIsNotWhole`, `TestNoVersionHasTheCopyOfAPartAsWholeUntilItIsRewritten`, `TestACopyOfAnOpenFileIsWholeOnlyIfItsWriterMakesIt`,
`TestAnEditOfADeadWritersFileThatWinsOverAReplacementIsNotWhole` and `TestAnEditOfADeadWritersFileThatIsRemovedIsNotWholeInTheTrash`.

**Afterwards.** A node knew whether its file was unfinished only from when it was made, or had last caught up. So after `cp part b`, `cp b c` made a whole file. So did a copy through a descriptor
that had followed a whole file into half an append. And a whole file that had long been open here gave an unfinished copy, if it was removed during the copy.
Now every sighting of the same content renews that, and so does the close of a part's copy. The tests are `TestACopyOfTheCopyOfAPartIsNotWhole`, `TestACopyOfAPartIsNotWholeThroughADescriptorFromBeforeItsClose`,
`TestACopyOfAFileThatWasOpenedWholeIsNotWholeOnceItShowsHalfAnAppend` and `TestACopyOfAFileThatWasLongOpenIsWholeThoughThatIsRemovedMeanwhile`.

**Cost.** Such a copy waits 2 s for its source to be finished, and takes two more commits. A copy of a file that another process still has open needs `coppice finish`, even if nothing more was to come.
So did a copy through a descriptor that was opened before the writer's close, if its source had been removed or replaced since. The mount now finds the last version that had the source, in the history, and goes by that.
The tests are `TestACopyThroughADescriptorFromBeforeTheLastCloseIsWholeThoughItsSourceIsRemoved` and `TestACopyOfAFileThatHasLeftTheTreeIsWholeOnlyIfItWasFinishedAsItIsShown`.

**A live writer hid a dead one.** A server named one live writer, and a client took a file that had one for a file with no dead ones. Now an entry also has `dead_writers`, which costs
one more look into the catalog for an unfinished file. A mount reads it at the open, and whenever the file catches up, which is at least every 5 s. It leaves out its own mark while that has no claim.
The SDK's `OpenWriter` had the same fault. Servers must be upgraded before clients, which find no dead writers on an older one. The tests are `TestAnEditThatWinsIsNotWholeIfALiveWriterHidADeadOne` and those of `dead_writers_test.go`.
A writer with no claim, as on a very deep path, counts as dead until it has finished. At first a mount that had no claim either never forgot it, since it went on seeing its own count.
If the file was then removed or replaced, its whole output stayed unfinished: `TestAFileIsWholeInTheTrashIfAWriterWithNoClaimHasFinished`.

**Left open.** A writer who was alive at the mount's last look counts as alive: `TestAnEditThatWinsIsNotWholeIfAWriterDiesUnseen` is expected to fail. Once a file has been replaced or removed, nothing records what becomes of its writers.
Keeping every such winner unfinished would bring back [a closed file that stays so](a-closed-file-stayed-unfinished.md).

**What a mount cannot know.** A program that reads and writes, as `dd` does, names no source, and Linux sends no request for the copy of an empty file. Those copies are whole.
Only refusing the read would stop that, and the [promises](../../docs/design/promises.md) let mounts read unfinished files.
