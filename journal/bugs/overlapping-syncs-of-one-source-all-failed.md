# Overlapping syncs of one source all failed

**Found by** an independent attempt to break the mends of `sync`.

**How it showed.** Four syncs of one source into one directory at once all exited 5, and left it partly copied. At 2802e2b1 all had passed.

**Cause.** Since [a sync guards what it replaces](sync-took-files-that-it-had-not-seen.md), each met a file that another had just put.

**Fix.** A sync that is overtaken at a file compares again. It leaves alone what is equal by then, and still replaces nothing that is newer than its first look. Each further pass follows a commit by somebody else.

**Test.** `TestASyncGoesOnAfterAnotherOfTheSameSourceHasComeFirst`.
