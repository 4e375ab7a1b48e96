# A mount leaves an old mark on a file that it has rewritten

**How it showed.** In random opens, renames and rewrites on two mounts, with no fault. A program has `/f` open with unsaved bytes, and another client moves it to `/g`.
A second program on the first mount rewrites `/g` and closes it. The first one's close fails with `ESTALE`, and its bytes are kept. The whole `/g` stays unfinished.

**Cause.** The mount has two nodes for the file, each with a mark, under one lease. A rewrite keeps all the marks of its sender's lease, so the new file counts the first program too.
When that one's save fails, `endAnnouncement` abandons its mark. With nothing to save, `finish` would have finished it.

**Fix.** The mark of a replaced file is finished at its last release, though its bytes could not be saved. It is then on no file, or on one that another node has put there.
But a node also counts as replaced after [its own save in doubt](a-save-in-doubt-is-not-followed-through-a-move.md), with its mark on its own part. So after such a save, and until one succeeds, the mark is still abandoned.

**Test.** `TestAFileIsWholeIfItRewritesOneThatItsMountHasOpenUnderAFormerName` and `TestAFileThatItsOwnSaveInDoubtHasReplacedStaysUnfinishedIfItsCloseFails`.
A lookup now [finds the first node](a-moved-file-is-two-files-on-its-writers-mount.md), so `TestAFileIsWholeIfItRewritesOneThatItsMountHasOpenAsAnotherNode` gets its second as a failed close would.

**Cost.** None. The new file is unfinished until the first program has closed the old one, and stays so if no server answers then.
