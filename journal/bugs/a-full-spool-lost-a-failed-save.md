# A full spool lost the bytes of a failed save

**How it showed.** The outside check `full-spool` fills a mount's spool now and then, while outages fail its saves. Of 170 files, two had a close that failed, and were then
neither in the tree nor in `kept/`, though the disk had room again seconds later. Only the log said so, and a program that does not look at its `close` was told nothing.
For a third, `kept/` had just the record of an earlier `fsync`. That did not know of the empty file that the mount had made since, so `resave` said that another file had taken the name.

**Cause.** The mount tried once to keep a failed save. If that failed too, the release closed the Writer, which had the only copy.

**Fix.** The release hands such a Writer to the loop that reports failed saves. That tries again every 15 s.
What it keeps then is what it would have kept at once, and takes the place of any earlier record.

**Cost.** A file that waits holds its buffers and its pages of the spool, so other writes may get `ENOSPC` for longer. If those pages are what fills the disk, somebody has to make room.
Each try fills what room there is, for a moment. An earlier record of the file stays locked meanwhile.

**Left.** The bytes are still lost if the mount is killed before there is room. Neither the servers nor the disk has taken them, and the `close` has failed.
`status` shows a file only once it is kept. A save of appends that has a record is refused while that cannot be rewritten, since a later `resave` could append them twice.

**Test.** `mount.TestAFailedSaveThatTheSpoolRefusedIsKeptOnceItHasRoom`, and the scenario `full-spool`.

**Found in review.** Two files did not wait as the others do. One that a reader such as `tail -f` still had open was not tried again until the reader left,
so `status` never showed it, and its bytes ended with the mount. It is now tried where it is. One that was open when the kernel's connection was cut
had no last try, and the log never said that it was lost. It now counts as a failed save.
The tests are `TestAReaderDoesNotStopARefusedSaveFromBeingKept` and `TestAFileThatIsOpenAsTheMountEndsIsOfferedToTheSpoolAgain`. Reads of such a file wait while it is tried.

**Found in a second review.** Three more ways lost the bytes, or left them in memory for no reason.

- A mount that was stopped tried once more, logged the loss, and exited with 0. It now unmounts, and stays until the spool has them all, with a line in the log every 15 s.
  Test: `TestAMountDoesNotEndWithTheOnlyCopyOfAFile`.
- The 1,025th file was dropped. Now all wait, and the bound is kept by refusing opens for writing with `ENOSPC` meanwhile. Test: `TestAMountWithTooManyRefusedSavesOpensNoMoreFilesAndLosesNone`.
- A file whose `fsync` had failed was not tried again while it stayed open for writing. Every refused save now joins one set when it is refused, open or not.
  Test: `TestARefusedSaveIsKeptWhileItsFileIsStillOpen`.

The cost is that a stop can wait for an operator, and that a mount with 1,024 such files takes no new writers even once the servers are back.

`TestAFileThatIsOpenAsTheMountEndsIsOfferedToTheSpoolAgain` could crash, when the kernel dropped the release at the unmount: the file was then let go of twice, the second time with no Writer. Such a file is now passed over.
