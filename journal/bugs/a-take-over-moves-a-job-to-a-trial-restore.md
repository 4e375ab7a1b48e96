# A take-over moved a running job to a trial restore

**Found by** an independent test of the fixes that tell a tree from its restores.

**How it showed.** `mount --take-over` was run with a trial's servers. It was accepted, and a job's next append went to the trial and not to the live tree.

**Cause.** The two processes compared the id that all restores share.

**Fix.** They also compare [the tree's identity](client-fails-over-into-another-tree.md), if both know it.

**Test.** The scenario `a-take-over-moves-a-job-to-a-trial-restore`.
