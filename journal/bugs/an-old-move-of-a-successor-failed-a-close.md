# An old move of a successor failed a close

**Found by** the [exhaustive test](../every-short-story.md).

**How it showed.** While a mount was away for longer than the history, its open file was replaced and then moved. `close` gave `ESTALE`, as for a removal.

**Cause.** An old move is followed through the counts of unfinished files, and the successor is whole.

**Fix.** The trash tells that the content was replaced. If all had been saved, the close then succeeds, as it does when the successor is found.

**Left.** With unsaved bytes the writer should win the file back, but they go to the trash, whole, and `close` says so. To find the successor takes an index from ids to paths, which derived ids rule out, or a search of the whole tree.
A row at each move would not do, since a directory's move does not see the files beneath it. To count the successor as open would have every copy and delete of its directory ask about a whole file.

**Tests.** "old move of a successor" in `mount.TestStoriesThatHaveBrokenAPromise`, and the marked `TestStoryOfOldMoveOfASuccessor`.
