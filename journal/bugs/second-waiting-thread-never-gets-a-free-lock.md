# A second waiting thread never got a free range

**Found by** an independent test of mounts under faults.

**How it showed.** Two threads of a process waited for two ranges. The second one's became free, and it waited on.

**Cause.** The servers keep one wait for each owner, and the other calls only waited for their turn at that.

**Fix.** They also ask four times a second, without waiting.

**Test.** `TestAThreadGetsAFreeRangeWhileAnotherOfItsProcessWaits`.

**Cost.** Such a call has no place in the queue, and its grant sends the first to the end of that.
