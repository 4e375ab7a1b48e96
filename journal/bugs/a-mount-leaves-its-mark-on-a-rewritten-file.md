# A mount leaves an old mark on a file that it has rewritten

**Open.**

**How it showed.** In random opens, renames and rewrites on two mounts, with no fault. A program has `/f` open with unsaved bytes, and another client moves it to `/g`.
A second program on the first mount rewrites `/g` and closes it. The first one's close fails with `ESTALE`, and its bytes are kept. The whole `/g` stays unfinished.

**Cause.** The mount has two nodes for the file, each with a mark, under one lease. A rewrite keeps all the marks of its sender's lease, so the new file counts the first program too.
When that one's save fails, `endAnnouncement` abandons its mark. With nothing to save, `finish` would have finished it.

**Beware.** To finish the mark of any replaced node is not safe: a node also counts as replaced after [its own save in doubt](a-save-in-doubt-is-not-followed-through-a-move.md), and its mark is then on its own part.

**Test.** `TestAFileIsWholeIfItRewritesOneThatItsMountHasOpenUnderAFormerName`, which is marked as expected to fail.
