# Under `replicated`, `relocate` was refused for good

**Found by** an independent test of the operator's tools.

**How it showed.** The store's address changed, and one more write was answered. `relocate` then always advised to copy what was in no bucket.

**Cause.** It wanted the newest commit in the new place, and the old place to have all. But the last commits were only in the register.

**Fix.** It reads those from the register, and checks the new place together with them. If that passes it stores them there, and then records the place.
The register goes on carrying them until a committer has stored them too.

**Test.** `TestRelocateTakesAlongTheCommitsThatOnlyTheMembersHave` in `cli`. It recovers from the new place alone.

**Cost.** The servers must be of this release for that.
