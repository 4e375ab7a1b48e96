# `status` said that failing checkpoints catch up by themselves

**How it showed.** While checkpoints waited for an operator to put back or discard a damaged block, `status` named that, but advised waiting.

**Cause.** One piece of advice served for checkpoints that are slow and for those that fail.

**Fix.** After a failure it says that they catch up only when that has ended.

**Test.** `health.TestCheckpointsThatFailAreNotSaidToCatchUpByThemselves`.

**Cost.** None.
