# A repeated save was told of a lock that it never held

**Found by** `TestMountsShareAFileUnderLostAnswersAndFailovers`, which failed once in CI, under the race detector on a busy machine.

**How it showed.** A save failed with "a lock was lost", in a client that had taken no lock. A mount sets a file aside for that error.

**Cause.** A client with open files sends its writes under their lease, and sends them again without it if that has ended.
Here the refusal's answer was lost, and the client learnt of the lease's end from a renewal. Its repeat then had no fence, and was given the first attempt's outcome. Only the path for repeats with a fence knew what that meant.

**Fix.** Any repeat that is answered with `FENCED` is sent once more, as a new write. That answer proves that nothing was applied.

**Test.** `clustertest.TestARepeatIsNotToldOfALockThatItNeverHeld`, which fails with the same words without the fix.
