# Checkpoints waited for a commit that had been collected

**Who found it.** Simulated schedule 2778, in a run of CI on 2802e2b1: "last collection did not end in 13.5s".

**How it showed.** A committer made no checkpoint for 30 s, and so `coppice gc` waited for one. Nothing was lost.

**Cause.** A new committer sees to it that each commit of the tail has both copies, and its checkpoints wait for that. The work outlasts its epoch.
Here another server took over meanwhile, made a checkpoint, and collected those commits. The first found one missing, and waited for the store's delay of 30 s to learn that it was lost.
When it led again, its checkpoints waited too. It looks for eight commits at a time, so a longer tail would have taken a multiple of that.

**Fix.** Every commit up to an announced checkpoint has had both its copies. So the work is dropped for the commits that any server's checkpoint has passed, at once.

**Test.** `commit.TestCheckpointsDoNotWaitForAnInheritedCommitThatWasCollected`.
