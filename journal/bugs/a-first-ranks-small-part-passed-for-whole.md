# The first rank's part of a small file passed for whole

**Found by** an independent test of 2802e2b1, of what the documents admit. [The first mend](a-file-without-a-ranks-part-passed-for-whole.md) left this case.

**How it showed.** Two ranks opened a file with `O_TRUNC`. The second had saved its part before the first emptied the file, wrote its own part and closed. That alone was whole.

**Cause.** A displaced part was known by its holes, and a small file stores short holes as zeros. So does a large file that began as a small one.

**Fix.** A displaced part whose first byte is zero counts too. If ranks write different bytes and the survivor has no hole, every other part begins so.
To keep the holes instead would change how old logs replay. To count any zero would mark every shorter rewrite of a binary file that is still being written.

**Cost.** Such a rewrite was unfinished if the displaced output began with a zero, until [a second mend](a-rerun-of-an-mp4-was-unfinished.md). Ranks that all write one header, with a short gap after it, are still not recognised.

**Tests.** `mount.TestTheFirstRankLacksASmallPartThatWasSavedBeforeItEmptiedTheFile` and `TestTheFirstRankLacksAPartThatHasOutgrownASmallFile`.
`TestTheFirstRankLacksASmallPartThatHasItsHeaderToo` is expected to fail.
