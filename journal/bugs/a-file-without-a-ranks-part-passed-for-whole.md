# A file without another rank's part passed for whole

**Found by** an independent test of 2802e2b1, of what the documents admit.

**How it showed.** A rank emptied a file in a step of its own, while another was writing it, and then wrote its half. The file had zeros for the other half, and was whole.
So was the first part alone, if all ranks used `O_TRUNC` and the first was the last to do so.

**Cause.** The mark for holes was dropped when the empty file was closed. And a first part has no hole.

**Mend.** An empty file keeps the mark. A second mark has the size of a displaced part: see [the decision](../emptiers-that-lock.md#the-first-rank).

**Tests.** "a rank that empties the file in a step of its own" and "the first rank survives" in `mount.TestTheLastToEmptyAFileOwnsIt`, and `mount.TestTheFirstRankLacksAPartThatWasSavedBeforeItEmptiedTheFile`.
