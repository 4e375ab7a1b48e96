# The steps of erasure missed a displaced writer's output

**Found by** an independent test of 2802e2b1, of the operator's tools.

**How it showed.** Two runs of a job had overlapped. After the manual's steps, the first one's output was still in the trash as `P142.vcf.~11~`.
The same steps said to empty each line of `trash list PATH`, which may be a whole directory of other people's files.

**Cause.** The listing matched an item's own path, which has that suffix.

**Fix.** `trash list` and the warning of `trash empty` ask for such items too. Restores do not. A listed directory comes with a warning, and the manual says how to take one file out of it.

**Test.** The scenario `erasure-leaves-nothing`.
