# `recover` took an abandoned branch

**Found by** an independent test of [the guard against old disks](two-old-disks-lose-writes.md).

**How it showed.** Under an earlier release a tree had gone on from an old disk. `recover` later put the branch that it had left in its place, and said that nothing was lost.

**Cause.** It follows the highest epoch, and that branch had had more epochs.

**Fix.** It reads the last known commit of each epoch. If one began after the highest had ended, it seeks proof that they are of two registers: a number that both were given,
an epoch that published beyond the start of a higher one, or a published commit that is dated after all of the highest.
It then names the abandoned branch as a loss, and with `--accept-loss` takes the one that was written last.

**Rejected.** To take the newest date alone. A deposed committer may store commits after its successor's last.

**Left.** Two branches that share no epoch's number, and are too short to give other proof, are just what a deposed committer leaves. The live one then has no checkpoint, so it is under 20 s old.

**Tests.** `TestTheBranchThatWasWrittenLastIsRecovered` and `TestALateCommitOfADeposedCommitterIsNoBranch` in `maintenance/recovery`.

**Cost.** One or two GETs for each epoch in the bucket.
