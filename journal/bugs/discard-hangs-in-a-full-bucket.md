# `discard` hung in a full bucket

**Found by** an independent test of the collector beside the operator's tools.

**How it showed.** A damaged directory stopped collection, so the bucket filled. `discard` was then silent for 5 minutes, and exited 8 with no reason.

**Cause.** A full bucket refuses copies, and a discard is one. The server repeated it, and dropped the reason.

**Fix.** A full bucket admits a discard. If the reserve is used up too, it says so after 20 s. Any write of a server's own that runs out of time now gives its last refusal.

**Test.** `TestAFullBucketTakesADiscard` in `engine/commit`.

**Cost.** A discard takes a little of the reserve.
