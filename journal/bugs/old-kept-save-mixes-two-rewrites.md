# An older release's kept save mixed two rewrites

**Found by** an independent attempt to break [the rules for rivals](../rivals.md), which had caused it.

**How it showed.** A save that 2b84dc28 had kept, after a look at its rival's bytes, was laid over those by `resave`.

**Cause.** As for [a take-over](take-over-from-the-old-binary-mixes-two-rewrites.md).

**Fix.** Likewise.

**Cost.** None.

**Test.** `clustertest.TestAHandleOfAnOlderReleaseIsNotMixedWithItsRival`.
