# `recover` took a false start in silence

**Found by** an independent test of the operator's tools.

**How it showed.** Members started on old disks, and one job made a directory before they were stopped. `recover` took that branch, reported no loss, and exited 0. Forty acknowledged files were gone, and a revoked token worked.

**Cause.** A fork was reported only if the branch that was left had the highest epoch. With equal numbers, the nonce decided.

**Fix.** Every fork that the epochs of the last era prove is a loss. It needs `--accept-loss`, and suspends the tokens.

**Test.** `TestTheBranchThatWasWrittenLastIsRecovered` in `maintenance/recovery`, which had asked for consent in only some of its cases.

**Cost.** A tree that once went on from old disks needs `--accept-loss` at its next recovery, however long ago that was.
