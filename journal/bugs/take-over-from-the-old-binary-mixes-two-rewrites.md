# A take-over from an older release mixed two rewrites

**Found by** an independent attempt to break [the rules for rivals](../rivals.md), which had caused it.

**How it showed.** A job opened its output on a mount of 2b84dc28, which was then taken over. Its bytes were laid over another job's.

**Cause.** The older state has no output, and the handle then told the committer that it edits in place.

**Fix.** Such a handle says neither, so the committer's older rule for first edits applies.

**Cost.** None.

**Test.** `clustertest.TestAHandleOfAnOlderReleaseIsNotMixedWithItsRival`.
