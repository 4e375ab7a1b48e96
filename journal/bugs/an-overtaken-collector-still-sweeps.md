# A collection waited two minutes for a commit that was rightly deleted

**How it showed.** Seed 3101 of the simulation missed its deadline about once in 200 runs. No data was lost.

**Cause.** A collector that had been overtaken went on to sweep the log, by a fresh catalog. It deleted the commits of a version that had since got a
tree of its own, which its successor's older snapshot still wanted.

**Fix.** A sweep gives up if the catalog that it has just read shows another collection at work. One that begins later has a newer snapshot. This
covers the sweep of an idle tree too.

**Test.** `gc.TestACollectionDoesNotWaitForCommitsThatAnOvertakenSweepHasDeleted`.

**Cost.** Nothing that we know of.
