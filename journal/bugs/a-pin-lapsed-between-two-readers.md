# A pin lapsed between two readers of one version

**Found by** an independent test of 2802e2b1, on collection.

**How it showed.** A file on a mount was open for longer than the history, and was replaced. If its first uncached read met 3 s without commits, or a collection, every later read gave `ESTALE`.

**Cause.** The mount let go of its pin as soon as it had opened the SDK's file, whose own pin came 3 s later. A listing that started again, a handle that was given a new base, and a program that released its `Pin` with files still open did the same.

**Fix.** [All readers of a version share one pin](../shared-pins.md), which ends with the last of them.

**Test.** `TestAPinDoesNotLapseBetweenTwoHolders`, `TestBriefReadsThatOverlapArePinnedLikeALongOne`.
