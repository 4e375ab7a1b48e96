# Expiry stopped at a damaged directory

**Found by** an independent test of the operator's tools.

**How it showed.** One damaged directory beneath an old run failed every pass of its rule, so nothing after it expired.

**Cause.** The search for running uploads had begun to read beneath old directories, and any error ended the pass.

**Fix.** That search passes over damage. A damaged directory that has to be listed is reported after the rest has been searched, and the rule's note made.

**Test.** `gc.TestExpiryGoesOnPastADamagedDirectory`.

**Cost.** None.
