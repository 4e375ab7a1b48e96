# An audit exited with 0 while discarded bytes stayed

**Found by** an independent test of 2802e2b1, of the operator's tools.

**How it showed.** After the manual's steps, an erased file was still in the bucket while any other large file was open on a mount, and for a week after a mount had died while writing it.
By reading, the same went for a full bucket, a damaged neighbour in its pack, and more packs than one collection rewrites.

**Cause.** A pin keeps a whole version, and nothing is freed under a live write lease. Both are right, but the audit never said what it had left.

**Fix.** It names everything that is kept from before the last discard, and fails: see [the decision](../what-an-audit-says-of-erasure.md).

**Test.** `TestAnAuditNamesWhatKeepsDiscardedBytes` and `TestAnAuditThatNamesNothingHasErasedEverything`.
