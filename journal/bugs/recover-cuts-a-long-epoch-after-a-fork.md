# `recover` cut a long epoch short after a fork, or missed the fork

**Found by** an independent test of the fixes to `recover`. The first of those had brought in the cut.

**How it showed.** A branch that was left had eight epochs or more. With `--accept-loss`, the tree went on from the live epoch's 501st commit, and 208 of 700 acknowledged writes were gone. If the fork lay beyond that commit, it was not seen at all.

**Cause.** The listing is read for 500 commits of each epoch, and the ends of the eight highest are then searched for. Later code took "is among the first eight" for "has been searched", in a list from which a branch had been cut. The samples took the end of the listing for that of the epoch.

**Fix.** Each epoch records whether its end has been searched for. Every long one is, before a branch is chosen.

**Test.** In `maintenance/recovery`: `TestAForkLateInALongEpochIsFoundBehindManyOthers`, and the rows with 600 writes in the other tests of branches.
