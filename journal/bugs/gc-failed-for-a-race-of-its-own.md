# `gc` exited with 5 for a race of its own

**Found by** an independent test of 2802e2b1, of the operator's tools.

**How it showed.** After an outage, a failover or beside another `gc`, it ended with `row "l…" of the catalog is not as expected`.

**Cause.** Its write lease had lapsed or been revoked, and another server's collection had begun. That is how collections exclude each other, but the refusal went straight to the user.

**Fix.** A collection that a person asked for waits for the other to end, and begins again, up to ten times. The counts that it had stored are not lost.

**Test.** `TestACollectionForAPersonOutlivesAnother`.
