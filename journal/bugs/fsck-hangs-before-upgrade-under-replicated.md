# `fsck` hung before an upgrade under `replicated`

**Found by** an independent test of the operator's tools.

**How it showed.** Servers of format 6 were killed during writes, and started with the new binary. `fsck`, the one check before the step that cannot be undone, never ended.

**Cause.** It waited until the bucket had every commit. Only a committer stores those that the register carries, and none runs before `upgrade`.

**Fix.** Until then it takes those commits as a read does, and checks all that they refer to. At other times its wait ends after 10 minutes.

**Test.** `TestACheckBeforeTheUpgradeTakesACommitThatOnlyTheRegisterHas`.
