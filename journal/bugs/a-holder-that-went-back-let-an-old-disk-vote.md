# A holder that had gone back to the last release let an old disk vote

**Found by** an independent attempt to break the mends of the servers, by reading. It was shown in simulation only, and was never released.

**How it showed.** B stopped cleanly, went on elsewhere by its final record, and wrote with C. Its holder A missed that group, and was started with the binary of 2802e2b1.
With C gone, B came back to its first disk and memo. A and B then served a value from before the write.

**Cause.** That binary drops the [notes of admissions](../one-rule-for-a-memo.md). Its promise stands in for those of ballots, but nothing stands in for the note that it has given a record out.

**Fix.** Beside a final record, a memo counts only on the word of a holder that has kept its notes since that group began.

**Test.** `TestAHolderRemembersThatItHasGivenARecordOut`.
