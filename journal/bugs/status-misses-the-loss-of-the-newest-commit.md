# `status` missed the loss of the newest commit

**Found by** an independent test of the operator's tools.

**How it showed.** Both copies of the newest commit were deleted. `status` said "All is well", though the next start of all servers would have needed that commit.

**Cause.** Running servers have it in memory, and the patrol sees only keys that are there.

**Fix.** Every 10 s one server asks the store for the commits that were new, or in the tail, at its last look. One that stays missing for 30 s is stored again from memory. If no server has it, `status` names it.

It asks for the newest 16 at most. A longer tail is soon passed by a checkpoint, and older commits are history, which `fsck` checks.

**Test.** `TestTheLossOfBothCopiesOfTheNewestCommitIsRepaired` in `maintenance/mend`.

**Cost.** One HEAD every 10 s in an idle tree, and 16 in a busy one. Under the rule `replicated` it is up to three times that.
