# A full spool lost the bytes of a failed save

**How it showed.** The outside check `full-spool` fills a mount's spool now and then, while outages fail its saves. Of 170 files, two had a close that failed, and were then
neither in the tree nor in `kept/`, though the disk had room again seconds later. Only the log said so, and a program that does not look at its `close` was told nothing.
For a third, `kept/` had just the record of an earlier `fsync`. That did not know of the empty file that the mount had made since, so `resave` said that another file had taken the name.

**Cause.** The mount tried once to keep a failed save. If that failed too, the release closed the Writer, which had the only copy.

**Fix.** The release hands such a Writer to the loop that reports failed saves. That tries again every 15 s, and once more as the mount ends.
What it keeps then is what it would have kept at once, and takes the place of any earlier record.

**Cost.** A file that waits holds its buffers and its pages of the spool, so other writes may get `ENOSPC` for longer. If those pages are what fills the disk, somebody has to make room.
Each try fills what room there is, for a moment. An earlier record of the file stays locked meanwhile.

**Left.** The bytes are still lost, with a line in the log, if the mount ends before there is room, or 1,024 files wait already; and with none if it is killed. They have nowhere to go then.
`status` shows a file only once it is kept. A save of appends that has a record is refused while that cannot be rewritten, since a later `resave` could append them twice.

**Test.** `mount.TestAFailedSaveThatTheSpoolRefusedIsKeptOnceItHasRoom`, and the scenario `full-spool`.

**Found in review.** Two files did not wait as the others do. One that a reader such as `tail -f` still had open was not tried again until the reader left,
so `status` never showed it, and its bytes ended with the mount. It is now tried where it is. One that was open when the kernel's connection was cut
had no last try, and the log never said that it was lost. It now counts as a failed save.
The tests are `TestAReaderDoesNotStopARefusedSaveFromBeingKept` and `TestAFileThatIsOpenAsTheMountEndsIsOfferedToTheSpoolAgain`. Reads of such a file wait while it is tried.
