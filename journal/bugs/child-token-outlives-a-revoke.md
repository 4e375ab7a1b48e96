# A token that was made during its maker's revocation stayed valid

**Found by** an independent test of the core.

**How it showed.** `token revoke` timed out on a slow store, and then committed. A child made in that moment went on reading and deleting.

**Cause.** The server listed the family before the commit, and relied on a second pass that a timeout cut off.

**Fix.** The committer revokes the descendants, in the commit that revokes their maker. Servers also refuse a token with a revoked ancestor, which ends the children that older releases have left.

**Rejected.** Expecting the family's row to be unchanged: a token could then put off its own end by making children.

**Test.** `TestARevocationEndsTheDescendantsThatItDoesNotName`.

**Cost.** A lookup for each ancestor of a made token, once in each version.
