# A forced put lost its sender's own mark

**How it showed.** Two clients had marked one file, and one of them rewrote it with `Force`. Its first half was then a whole file, which anybody could remove, and which stayed whole if the writer died.

**Cause.** A rewrite keeps its sender's marks. But if there was another's too, all were cut loose together, since they name one node.

**Fix.** The sender's marks are set again on the new file (`KeepOwnMarks` in `core/claims`).

**Tests.** `TestAForcedRewriteKeepsItsSendersMark` and `TestAFileCountsJustTheWritersWhoHaveNotFinishedIt` in `engine/commit`.

**Cost.** Such a write changes a few more rows for each of its sender's marks on the file.
