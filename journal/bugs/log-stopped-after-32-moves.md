# `log` stopped in silence after 32 moves

**Found by** an independent test of 2802e2b1, on limits.

**How it showed.** The log of a file that had been moved 40 times ended with the 33rd move, and exited 0.

**Cause.** The bound was there to end a circle, which two equal moves in one version would make.

**Fix.** The log follows any number of moves, and fails if it meets the same move again.

**Test.** `TestALogFollowsAFileThroughAnyNumberOfMoves`.
