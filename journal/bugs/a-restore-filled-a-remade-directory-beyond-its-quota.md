# A restore filled a directory that was made again beyond its quota

**Found by** [an independent review](../review-of-changed-checks-sdk.md) of the mends of the SDK.

**How it showed.** A directory got a quota of 500 bytes, was removed, and was made again. A restore of an older version brought 1,000 bytes, with that quota.

**Cause.** With no quota in the present tree, the restored directory was measured against itself, and so never grew.

**Fix.** It is measured against the directory that is there, or against an empty one. A directory that is gone still comes back with the very quota that it had in that version, even if it was over it: that only undoes a removal.

**Test.** `quota` in `cli.TestScripts`.
