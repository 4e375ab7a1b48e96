# A mount that came late to a new committer waited for two commits, or lapsed

**Found by** an independent test of [the fix for repeated failovers](a-dead-mount-outlived-repeated-failovers.md), before its release.

**How it showed.** With PUTs of 2.5 s, a live mount that was 0.6 s late lost its lease. A move took 9.5 s, against 2.7 before, and a `stat` of that mount's open file 7 s, against 0.13.

**Cause.** Its poll was held until the note of its absence, and then its plain row, had been committed. Meanwhile it heard no recall and no question.

**Fix.** Only a longer term has to wait for the row. The poll is answered at once, with no term beyond the noted one, and the committer goes on counting the mount as alive.

**Test.** `leases.TestPlaces`, "a late mount is asked and keeps its lease while commits stall".
